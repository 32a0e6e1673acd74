// Switches of the experiments in journal/repeated-work.md.
#pragma once
#include <cstdlib>
#define NUDGE_SWITCH(name, value) \
  ([] { static const double result = std::getenv(name) ? std::atof(std::getenv(name)) : (value); return result; }())
