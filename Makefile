JOBS ?= $(shell nproc)

.PHONY: build test

build:
	scripts/install-dependencies build
	cmake --preset release
	cmake --build build --parallel $(JOBS)

test: build
	ctest --test-dir build --output-on-failure --parallel $(JOBS)
