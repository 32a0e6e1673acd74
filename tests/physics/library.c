// The shared library of application.cpp.
double get_rate(void) { return 2; }
