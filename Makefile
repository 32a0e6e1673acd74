JOBS ?= $(shell nproc)
# $(call divide_jobs,DIVISOR) rounds up.
divide_jobs = $(shell expr \( $(JOBS) + $(1) - 1 \) / $(1))
# A cluster test starts several nodes, but waits for most of its time.
PYTEST_JOBS ?= $(call divide_jobs,2)
# Compiles each component as one file, which halves a full build. OFF makes a rebuild after an edit faster.
UNITY_BUILD ?= ON
# `make check` lints the files that differ from this revision.
BASE_REVISION ?= origin/main
# Work that runs beside `make test` holds a shared lock on this file.
LOAD_LOCK ?= build/load.lock
DEMO_WORKLOAD = workloads/campaign.toml --scale 4 --steps 20
DEMO_DIRECTORY = build/demo

# ccache then hashes relative paths and no working directory, so that checkouts share its entries.
export CCACHE_BASEDIR ?= $(CURDIR)
export CCACHE_NOHASHDIR = 1
COMPILER_LAUNCHERS = CMAKE_C_COMPILER_LAUNCHER=ccache CMAKE_CXX_COMPILER_LAUNCHER=ccache

.PHONY: build run edge compile-tests test test-unit test-end-to-end test-memory-bounds check test-quick lint \
    lint-changes test-asan test-tsan test-packaging test-rootless test-planted-faults package benchmark

# $(call build_preset,PRESET,BUILD_DIRECTORY,TARGETS[,JOBS]); the compilers yield to tests on real processes.
build_preset = cmake --preset $(1) -DCMAKE_UNITY_BUILD=$(UNITY_BUILD) $(addprefix -D,$(COMPILER_LAUNCHERS)) && \
    nice cmake --build $(2) --parallel $(or $(4),$(JOBS)) --target $(3)
# $(call run_ctest,BUILD_DIRECTORY)
run_ctest = ctest --test-dir $(1) --output-on-failure --no-tests=error --timeout 2400 --parallel $(JOBS)
# $(call run_pytest,BUILD_DIRECTORY,PROCESS_COUNT)
run_pytest = NUDGE_BUILD_DIR=$(CURDIR)/$(1) /usr/bin/python3 -m pytest --numprocesses $(2) --durations 10 -ra \
    --remove-passed-files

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

compile-tests:
	scripts/install-dependencies test
	$(call build_preset,release,build,all)

test: test-unit test-end-to-end test-memory-bounds

test-unit: compile-tests
	$(call run_ctest,build)

test-end-to-end: compile-tests
	$(call run_pytest,build,$(PYTEST_JOBS)) -m 'not memory_bound' tests

test-memory-bounds: compile-tests
	flock --close $(LOAD_LOCK) env $(call run_pytest,build,$(call divide_jobs,4)) -m memory_bound tests

# For use before a merge: all unit tests, the short end-to-end tests, and the linters on the changed files.
check:
	scripts/install-dependencies ci
	$(MAKE) --jobs 3 --output-sync --keep-going lint-changes test-unit test-quick

test-quick: compile-tests
	$(call run_pytest,build,$(PYTEST_JOBS)) -m 'not slow and not memory_bound' tests

lint-changes:
	files=$$(git diff --name-only --diff-filter=d --merge-base $(BASE_REVISION)) && \
	    echo "$$files" | JOBS=$(JOBS) xargs --no-run-if-empty nice -n 19 scripts/lint

lint:
	scripts/install-dependencies ci
	JOBS=$(JOBS) scripts/lint

test-asan:
	scripts/install-dependencies test
	$(call build_preset,asan,build-asan,nudge_program blob unit_tests,$(call divide_jobs,2))
	$(call run_ctest,build-asan) --label-regex unit
	$(call run_pytest,build-asan,$(call divide_jobs,8)) tests/test_sanitized_cluster.py tests/test_data_links.py

# Only the components that start threads have unit tests worth running here.
test-tsan:
	scripts/install-dependencies test
	$(call build_preset,tsan,build-tsan,nudge_program blob platform_test transport_test,$(call divide_jobs,4))
	$(call run_ctest,build-tsan) --tests-regex '^(platform|transport)$$'
	$(call run_pytest,build-tsan,$(call divide_jobs,8)) tests/test_sanitized_cluster.py tests/test_data_links.py

# Builds outside projects and the examples against the packages, which takes minutes on few cores, and runs the job
# script under Slurm, whose Debian packages enable system services.
test-packaging: compile-tests
	scripts/install-dependencies ci
	$(COMPILER_LAUNCHERS) $(call run_pytest,build,$(call divide_jobs,4)) \
	    tests/outside_project/check_packages.py tests/check_slurm.py

# Builds without root for glibc 2.28, and checks that. RAFT_PREFIX has libraft. See docs/operations/installation.md.
test-rootless:
	scripts/check-rootless-build "$(RAFT_PREFIX)" $(JOBS)

# Plants one-line faults in a copy of the tree, and checks that each fails its test. See docs/internals/testing.md.
test-planted-faults:
	scripts/install-dependencies test
	tests/planted_faults.py --jobs $(JOBS)

# Simulates edge turbulence on 2 cores and draws it. See docs/guide/examples.md.
edge:
	scripts/install-dependencies test
	$(call build_preset,release,build,edge)
	PYTHONPATH=python examples/edge/run.py build/bin/edge docs/images/edge.png

# The program with all its libraries, and the library with its headers. See docs/operations/installation.md.
package: build
	mkdir -p dist
	scripts/nudge-bundle build/bin/nudge dist/nudge-bundle.tar.gz
	cpack --config build/CPackConfig.cmake -B build/cpack
	cp build/cpack/nudge-*-sdk.tar.gz dist/

# Options of benchmarks/compare.py go in BENCHMARK_OPTIONS. See docs/reference/benchmarks.md.
benchmark:
	scripts/install-dependencies benchmark
	$(call build_preset,release,build,nudge_program mpi_peer)
	benchmarks/compare.py --output build/benchmark.json $(BENCHMARK_OPTIONS)
	benchmarks/plot.py build/benchmark.json build/benchmark.png
