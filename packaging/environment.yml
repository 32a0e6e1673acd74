# A toolchain and libraries for building without root, against glibc 2.28. See docs/operations/installation.md.
channels: [conda-forge]
dependencies:
  - sysroot_linux-64=2.28
  - gxx_linux-64
  - gfortran_linux-64
  - cmake
  - ninja
  - pkg-config
  - asio
  - cereal
  - cli11
  - cpp-httplib
  - fmt>=12
  - libabseil
  - libhwloc
  - libxml2-devel
  - lz4-c
  - nlohmann_json
  - openssl
  - spdlog>=1.16
  - tomlplusplus
  - xxhash
  - zlib
  - zstd
