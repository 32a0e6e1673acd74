JOBS ?= $(shell nproc)
# A cluster test starts several nodes, so each pytest process gets several cores.
PYTEST_JOBS ?= $(shell expr \( $(JOBS) + 3 \) / 4)
# Compiles each component as one file, which halves a full build. OFF makes a rebuild after an edit faster.
UNITY_BUILD ?= ON
DEMO_WORKLOAD = workloads/campaign.toml --scale 4 --steps 20
DEMO_DIRECTORY = build/demo

.PHONY: build run edge test lint test-asan test-tsan test-packaging test-rootless test-planted-faults package benchmark

# $(call build_preset,PRESET,BUILD_DIRECTORY,TARGET)
build_preset = cmake --preset $(1) -DCMAKE_UNITY_BUILD=$(UNITY_BUILD) && \
    cmake --build $(2) --parallel $(JOBS) --target $(3)
# $(call run_ctest,BUILD_DIRECTORY)
run_ctest = ctest --test-dir $(1) --output-on-failure --no-tests=error --parallel $(JOBS)
# $(call run_pytest,BUILD_DIRECTORY)
run_pytest = NUDGE_BUILD_DIR=$(CURDIR)/$(1) /usr/bin/python3 -m pytest --numprocesses $(PYTEST_JOBS) --durations 10 -ra

build:
	scripts/install-dependencies build
	$(call build_preset,release,build,nudge_program)

run: build
	rm -rf $(DEMO_DIRECTORY)
	mkdir $(DEMO_DIRECTORY)
	build/bin/nudge run $(DEMO_WORKLOAD) --nodes 4 --cost-scale 0.25 --keep-last 2 --data-dir $(DEMO_DIRECTORY)/data \
	    --report $(DEMO_DIRECTORY)/report.json | tee $(DEMO_DIRECTORY)/steps.txt
	build/bin/nudge reference $(DEMO_WORKLOAD) --cost-scale 0 | diff - $(DEMO_DIRECTORY)/steps.txt
	@echo "Every committed step equals the single-node reference."

test:
	scripts/install-dependencies test
	$(call build_preset,release,build,all)
	$(call run_ctest,build)
	$(call run_pytest,build) tests

lint:
	scripts/install-dependencies ci
	JOBS=$(JOBS) scripts/lint

test-asan:
	scripts/install-dependencies test
	$(call build_preset,asan,build-asan,all)
	$(call run_ctest,build-asan) --label-regex unit
	$(call run_pytest,build-asan) tests/test_sanitized_cluster.py

# Only the components that start threads have unit tests worth running here.
test-tsan:
	scripts/install-dependencies test
	$(call build_preset,tsan,build-tsan,nudge_program platform_test transport_test)
	$(call run_ctest,build-tsan) --tests-regex '^(platform|transport)$$'
	$(call run_pytest,build-tsan) tests/test_sanitized_cluster.py

# Builds outside projects and the examples against the packages, which takes minutes on few cores, and runs the job
# script under Slurm, whose Debian packages enable system services.
test-packaging:
	scripts/install-dependencies ci
	$(call build_preset,release,build,nudge_program heat)
	$(call run_pytest,build) tests/outside_project/check_packages.py tests/check_slurm.py

# Builds and checks the program without root, for glibc 2.28. RAFT_PREFIX has libraft. See docs/packaging.md.
test-rootless:
	scripts/check-rootless-build "$(RAFT_PREFIX)" $(JOBS)

# Plants one-line faults in a copy of the tree, and checks that each fails its test. See docs/testing.md.
test-planted-faults:
	scripts/install-dependencies test
	tests/planted_faults.py --jobs $(JOBS)

# Simulates edge turbulence on 2 cores and draws it. See docs/examples.md.
edge:
	scripts/install-dependencies test
	$(call build_preset,release,build,edge)
	PYTHONPATH=python examples/edge/run.py build/bin/edge docs/images/edge.png

# The program with all its libraries, and the library with its headers. See docs/packaging.md.
package: build
	mkdir -p dist
	scripts/nudge-bundle build/bin/nudge dist/nudge-bundle.tar.gz
	cpack --config build/CPackConfig.cmake -B build/cpack
	cp build/cpack/nudge-*-sdk.tar.gz dist/

# Options of benchmarks/compare.py go in BENCHMARK_OPTIONS. See docs/benchmarks.md.
benchmark:
	scripts/install-dependencies benchmark
	$(call build_preset,release,build,nudge_program mpi_peer)
	benchmarks/compare.py --output build/benchmark.json $(BENCHMARK_OPTIONS)
	benchmarks/plot.py build/benchmark.json build/benchmark.png
