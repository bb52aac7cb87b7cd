# Entry points. Each target first installs the Debian packages that it lacks. CMake does the building.
#
#   make           build/bin/memtide, memtide-bench and memtide-sim
#   make demo      a flash sale on a local fleet, with and without trading
#   make test      all tests
#   make fuzz      a short seeded run of each fuzzer
#   make package   build/memtide_VERSION_ARCH.deb
#   make lint      formatting and static analysis; LINT_PATHS="src/cache tests/base" limits clang-tidy to those
#   make format    reformats the C++ code
#   make clean     removes the build directory

BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=
JOBS ?= $(shell packaging/count-jobs.sh)
LINT_PATHS ?= src tools tests
# Each pytest worker runs a fleet of its own, which uses about half a core on average.
PYTEST_WORKERS ?= $(shell echo $$(($(JOBS) / 2 + 1)))
# Debian's Python modules are installed for this interpreter.
PYTHON := /usr/bin/python3

INSTALL_PACKAGES := packaging/install-packages.sh
CONFIGURE := cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING $(CMAKE_OPTIONS)
BUILD := cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)
CPP_FILES = $(shell find src tools tests -name '*.h' -o -name '*.cpp')
LINT_FILES = $(filter $(addsuffix %,$(LINT_PATHS)),$(filter %.cpp,$(CPP_FILES)))

.PHONY: all demo test build-tests run-tests build-fuzzers fuzz package lint lint-format lint-scripts lint-cpp format clean
.NOTPARALLEL:

all:
	@$(INSTALL_PACKAGES) build
	$(CONFIGURE) -DMEMTIDE_BUILD_TESTS=OFF
	$(BUILD)

demo:
	@$(INSTALL_PACKAGES) build demo
	$(CONFIGURE) -DMEMTIDE_BUILD_TESTS=OFF
	$(BUILD) --target memtide memtide-bench
	$(BUILD_DIRECTORY)/bin/memtide-bench run bench/workloads/demo.toml

test: build-tests run-tests

build-tests:
	@$(INSTALL_PACKAGES) build demo test package
	$(CONFIGURE) -DMEMTIDE_BUILD_TESTS=ON
	$(BUILD) -- -k 0

# Runs both suites even if the first one fails. Unlike the default, loadgroup hands out the tests one at a time.
run-tests:
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --output-on-failure --no-tests=error --progress; \
	ctest_status=$$?; \
	MEMTIDE_BINARY_DIRECTORY=$(abspath $(BUILD_DIRECTORY))/bin $(PYTHON) -m pytest -n $(PYTEST_WORKERS) \
	  --dist=loadgroup --durations=10 && exit $$ctest_status

build-fuzzers:
	@$(INSTALL_PACKAGES) build test sanitizers
	cmake -S . -B $(BUILD_DIRECTORY)/fuzz -G Ninja --log-level=WARNING $(CMAKE_OPTIONS) \
	  -DCMAKE_CXX_COMPILER=clang++-19 -DMEMTIDE_SANITIZERS=address,undefined -DMEMTIDE_BUILD_FUZZERS=ON
	cmake --build $(BUILD_DIRECTORY)/fuzz --parallel $(JOBS) --target fuzzers

fuzz: build-fuzzers
	ctest --test-dir $(BUILD_DIRECTORY)/fuzz --parallel $(JOBS) --output-on-failure --no-tests=error -L fuzz

package: all
	@$(INSTALL_PACKAGES) package
	cd $(BUILD_DIRECTORY) && cpack

lint: lint-format lint-scripts lint-cpp

lint-format:
	@$(INSTALL_PACKAGES) lint
	@clang-format-19 --dry-run --Werror $(CPP_FILES)

lint-scripts:
	@$(INSTALL_PACKAGES) test lint
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy
	shellcheck .ci/run bench/*.sh packaging/*.sh packaging/debian/post* packaging/debian/pre*

# clang-tidy reads the flags and the generated headers of a build with the tests and the fuzzers.
# Version 22 skips the declarations in system headers, on which version 19 spends most of its time.
lint-cpp:
	@$(INSTALL_PACKAGES) build test lint sanitizers
	cmake -S . -B $(BUILD_DIRECTORY)/lint -G Ninja --log-level=WARNING -DCMAKE_CXX_COMPILER=clang++-19 \
	  -DMEMTIDE_BUILD_FUZZERS=ON -DCMAKE_OPTIMIZE_DEPENDENCIES=ON
	ninja -C $(BUILD_DIRECTORY)/lint -t targets all | grep -o '^[^/].*\.pb\.h' | xargs ninja -C $(BUILD_DIRECTORY)/lint
	@printf '%s\n' $(LINT_FILES) \
	  | xargs -P $(JOBS) -n 1 clang-tidy-22 -p $(BUILD_DIRECTORY)/lint --quiet --experimental-custom-checks

format:
	@$(INSTALL_PACKAGES) lint
	@clang-format-19 -i $(CPP_FILES)

clean:
	rm -rf $(BUILD_DIRECTORY)
