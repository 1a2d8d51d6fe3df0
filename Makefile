# Every Go module in the repository: the product, each example, and the SDKs.
MODULES := . $(patsubst %/go.mod,%,$(wildcard examples/*/go.mod)) sdk
LINTER  := go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

# The programs are built with the vector code, which they use where the processor can run it. A plain
# `go build` leaves it out. Only kt/ differs between the two, so that is tested and linted both ways.
export GOEXPERIMENT := simd
PORTABLE := GOEXPERIMENT=nosimd

# The tests of HEAVY and SIMULATED mostly compute, and keep simulated time or none. HEAVY's take many minutes under
# the race detector, so `make test` runs them without it, and `make test-long` with it. The TIMED tests are all
# the others, among which are those with real sockets, real clusters and real time-outs.
SIM       := ./internal/testing/simtest
HEAVY     := $(SIM) ./internal/store/... ./internal/sequencer/... ./kt/... ./internal/retire/... ./client/internal/update
SIMULATED := ./client ./internal/relay ./internal/lookup/shared ./internal/transport/admission ./internal/transport/peer ./internal/model/seal
CLUSTERS  := ./internal/cli ./cmd/keyferry-fleet ./internal/admin/local ./internal/admin/deploy/kube ./internal/testing/fleet/faulttest ./internal/admin/backup
TIMED      = $(CLUSTERS) $(filter-out $(shell go list $(HEAVY) $(SIMULATED) $(CLUSTERS)),$(shell go list ./...))

# Under the race detector every test program, and every node that a test stops, would otherwise sleep for a second as it ends.
export GORACE ?= atexit_sleep_ms=0

# `make check` and `make lint` run all of go vet, so the tests do not repeat a part of it for each kind of build.
TEST = go test -vet=off -timeout 60m $(TESTFLAGS)

.PHONY: build check check-packages test test-computing test-timed test-portable test-long test-long-computing test-long-timed last-release test-sdk test-outbox test-chart test-s3 test-upgrade lint sim-long model

build:
	go build -tags release -o bin/ ./cmd/...

# For use before each commit: the tests of `make test`, with no race detector and without the packages that start clusters.
check:
	for m in $(MODULES); do go -C $$m vet ./... || exit; done
	@$(call compile,$(SIM))
	@$(SIDE_BY_SIDE) check-packages $(call shards,plain,$(SIM))

check-packages:
	@$(TEST) -short $(filter-out $(shell go list $(CLUSTERS) $(SIM)),$(shell go list ./...))

# The two halves never run at once. Beside tests that fill every core, even at the lowest priority, a real node can
# wait seconds for a processor and miss a time-out. See journal/test-schedule.md.
test:
	@$(MAKE) --no-print-directory --keep-going -j 1 test-timed test-computing

# Under the race detector even an idle cluster can take a core. So at most twelve run at once on 32 cores, which leaves room for a
# machine of half the speed. None starts before the compiler has finished.
test-timed:
	@$(call compile,-race $(TIMED))
	@$(TEST) -race -short -p $$((($(JOBS) + 11) / 12)) -parallel $$((($(JOBS) + 7) / 8)) $(TIMED)
	for m in $(filter-out .,$(MODULES)); do (cd $$m && $(TEST) -race ./...) || exit; done

test-computing:
	@$(call compile,-race $(SIMULATED)) & $(call compile,$(HEAVY)) && wait $$!
	@$(SIDE_BY_SIDE) test-portable $(call shards,short,$(SIMULATED)) $(call shards,plain,$(HEAVY))

test-portable:
	$(PORTABLE) $(TEST) $(PORTABLEFLAGS) ./kt/...

# Admission and the two commands have the only tests that -short leaves out of `make test`.
test-long:
	@$(MAKE) --no-print-directory --keep-going -j 1 test-long-timed test-long-computing

test-long-timed:
	$(TEST) ./internal/cli -run InterruptedAtEachFile
	$(TEST) ./cmd/keyferry-fleet -run DefaultShape

test-long-computing:
	@$(call compile,-race $(HEAVY))
	@$(SIDE_BY_SIDE) test-portable PORTABLEFLAGS=-race $(call shards,race,$(HEAVY)) $(call shards,plain,./internal/transport/admission)

# A process runs one simulated world at a time, and most other computing tests use one core too. So a package's tests
# are dealt out to one process for every six, and to 32 at most. The target shard/MODE/I/N/PACKAGE runs the Ith of N such shards.
SIDE_BY_SIDE = $(MAKE) --no-print-directory --keep-going -j $(JOBS)
compile = go list -export -test -deps $(1) >/dev/null
testsIn = sed -nE 's/^func ((Test|Fuzz|Example)[^(]*)\(.*/\1/p' $(1)/*_test.go
shards = $(shell go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}} {{.Dir}}{{end}}' $(2) | while read -r package dir; do \
	$(call testsIn,"$$dir") | awk -v p=$$package 'END { n = NR > 192 ? 32 : int((NR + 5) / 6); for (i = 0; i < n; i++) print "shard/$(1)/" i "/" n "/" p }'; done)

shard/short/%: MODE := -race -short
shard/race/%: MODE := -race
shard/%:
	@echo $* | { IFS=/ read -r mode i n package; \
		names=$$($(call testsIn,"$$(go list -f '{{.Dir}}' $$package)") | awk "NR % $$n == $$i" | paste -sd '|' -) && test -n "$$names" && \
		GOMAXPROCS=4 $(TEST) $(MODE) -run "^($$names)$$" $$package; }

lint:
	for m in $(MODULES); do (cd $$m && go mod tidy -diff && go vet ./... && $(LINTER) run ./...) || exit; done
	$(PORTABLE) go vet ./kt/... && $(PORTABLE) $(LINTER) run ./kt/...
	cd sdk && GOOS=js GOARCH=wasm go vet -tags nohttp ./wasm

# Needs Node.js 20. The browser's test skips itself without Chromium, and Kotlin's without a JDK.
test-sdk: build
	cd sdk/js && npm install --no-audit --no-fund && npm run lint && npm test

# Needs Node.js 20 and PostgreSQL's server.
test-outbox: build
	cd examples/outbox && npm install --no-audit --no-fund && npm run lint && npm test

# Needs SeaweedFS, whose program WEED names.
WEED ?= weed
test-s3:
	go test -count=1 ./internal/admin/backup -run S3 -weed '$(WEED)'

# Needs helm, kubectl, etcd, and Kubernetes' API server, scheduler and controller manager. See deploy/chart/README.md.
test-chart:
	go test -count=1 ./internal/admin/deploy/kube -run Chart -chart

# The last release, built from its commit. The underscore hides its source from any `go list ./...` that runs meanwhile.
RELEASE := a4ed8516
last-release: bin/keyferry-$(RELEASE)
bin/keyferry-$(RELEASE):
	rm -rf bin/_release && mkdir -p bin/_release && git archive $(RELEASE) | tar -x -C bin/_release
	go -C bin/_release build -trimpath -buildvcs=false -o ../$(@F) ./cmd/keyferry && rm -r bin/_release

# Rolls this tree through a cluster of FROM under load. See internal/transport/protocol/README.md.
FROM ?= bin/keyferry-$(RELEASE)
test-upgrade: $(FROM)
	go test -count=1 -v -timeout 40m ./internal/admin/local -run RollingUpgrade -upgrade -from '$(abspath $(FROM))'

MODEL  ?= deploy/fleet/155.toml
FACTOR ?= 32

# The scale model. It needs root and 45 GB of disk. See cmd/keyferry-fleet/README.md.
model: build
	bin/keyferry-fleet drill wave --model $(MODEL) --scale $$(awk 'BEGIN { print 1/$(FACTOR) }') \
		--hurry-move --calm 40s --warm 10s --in-flight $$((16384/$(FACTOR))) --patience 4m --stall-limit 5m --check-share 0.02 $(DRILLFLAGS)

SEEDS ?= 0-9999
JOBS  ?= $(shell nproc 2>/dev/null || sysctl -n hw.ncpu)
ENDS  := $(subst -, ,$(SEEDS))

# A simulated world seeds crypto/rand for its whole process, so each seed gets a process.
sim-long:
	go test -c -o bin/simtest.test $(SIM)
	seq -f %.0f $(firstword $(ENDS)) $(lastword $(ENDS)) | \
		GOMAXPROCS=1 xargs -n 1 -P $(JOBS) bin/simtest.test -test.run '^Test[A-Za-z]*Seeds$$' -test.v -seeds
