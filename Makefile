# Every Go module in the repository: the product, each example, and the SDKs.
MODULES := . $(patsubst %/go.mod,%,$(wildcard examples/*/go.mod)) sdk
LINTER  := go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

# The programs are built with the vector code, which they use where the processor can run it. A plain
# `go build` leaves it out. Only kt/ differs between the two, so that is tested and linted both ways.
export GOEXPERIMENT := simd
PORTABLE := GOEXPERIMENT=nosimd

# These packages' tests compute for many minutes under the race detector, and spend nearly all of that on
# one goroutine. So `make test` runs them without it, and `make test-long` with it.
SIM   := ./internal/testing/simtest
STORE := ./internal/store
HEAVY := ./kt/... ./internal/store/... ./internal/sequencer/... ./internal/retire/... $(SIM) ./client/internal/update
OTHERS = $(filter-out $(shell go list $(HEAVY) ./client),$(shell go list ./...))

# Under the race detector every test program, and every node that a test stops, would otherwise sleep for a second as it ends.
export GORACE ?= atexit_sleep_ms=0

.PHONY: build check check-packages test test-others test-client test-heavy test-sim test-long race-heavy race-sim race-store test-sdk test-outbox test-chart test-upgrade lint sim-long model

build:
	go build -tags release -o bin/ ./cmd/...

# For use before each commit: the tests of `make test`, with no race detector and without the packages that start clusters.
CLUSTERS := ./cmd/keyferry-fleet ./internal/cli ./internal/admin/local ./internal/admin/deploy/kube ./internal/testing/fleet/faulttest
check:
	for m in $(MODULES); do go -C $$m vet ./... || exit; done
	@$(MAKE) --no-print-directory -j 2 check-packages test-sim

check-packages:
	go test -short $(TESTFLAGS) $(filter-out $(shell go list $(CLUSTERS) $(SIM)),$(shell go list ./...))

# Real clusters mostly wait, so the heavy packages take the processors that those leave idle. Those clusters have real
# time-outs, so their code is compiled before any starts, and whatever mostly computes has the lowest priority.
test:
	go list -race -export -test -deps $(OTHERS) >/dev/null
	@$(MAKE) --no-print-directory -j 4 test-others test-client test-heavy test-sim

test-client:
	nice -n 19 go test -race -short -timeout 40m $(TESTFLAGS) ./client

# A cluster works at every period, even when idle. With one for each core, they would all miss their time-outs.
test-others:
	go test -race -short -p $$((($(JOBS) + 7) / 4)) -parallel $$((($(JOBS) + 10) / 6)) -timeout 40m $(TESTFLAGS) $(OTHERS)
	for m in $(filter-out .,$(MODULES)); do go -C $$m test -race $(TESTFLAGS) ./... || exit; done

test-heavy:
	nice -n 19 go test -timeout 40m $(TESTFLAGS) $(filter-out $(SIM),$(HEAVY))
	$(PORTABLE) nice -n 19 go test -timeout 40m $(TESTFLAGS) ./kt/...

# A process runs one simulated world at a time, so the tests are dealt out to one process for every four cores.
test-sim:
	names=$$(go test -list '^Test' $(SIM)) && echo "$$names" | \
		awk -v n=$$((($(JOBS) + 3) / 4)) '/^Test/ { hand[NR % n] = hand[NR % n] "|" $$0 } END { for (i in hand) print substr(hand[i], 2) }' | \
		xargs -n 1 -P $(JOBS) sh -c 'nice -n 19 go test -timeout 40m $(TESTFLAGS) -run "^($$0)$$" $(SIM)'

# The last lines have the only tests that -short leaves out of `make test`.
test-long:
	@$(MAKE) --no-print-directory -j 3 race-heavy race-sim race-store
	go test $(TESTFLAGS) ./internal/transport/admission
	go test $(TESTFLAGS) ./internal/cli -run InterruptedAtEachFile

race-heavy:
	go test -race -timeout 60m $(TESTFLAGS) $(filter-out $(shell go list $(SIM) $(STORE)),$(shell go list $(HEAVY)))
	$(PORTABLE) go test -race $(TESTFLAGS) ./kt/...

# A process runs one simulated world at a time, so each test gets a process.
race-sim: PACKAGE := $(SIM)
race-store: PACKAGE := $(STORE)
race-sim race-store:
	go test -race -c -o bin/$@.test $(PACKAGE)
	cd $(PACKAGE) && names=$$($(CURDIR)/bin/$@.test -test.list '^Test') && echo "$$names" | \
		xargs -P $(JOBS) -I NAME $(CURDIR)/bin/$@.test -test.timeout 60m -test.run '^NAME$$'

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

# Needs helm, kubectl, etcd, and Kubernetes' API server, scheduler and controller manager. See deploy/chart/README.md.
test-chart:
	go test -count=1 ./internal/admin/deploy/kube -run Chart -chart

# The last release, built from its commit.
RELEASE := 6f6d00a
bin/keyferry-$(RELEASE):
	rm -rf bin/release && mkdir -p bin/release && git archive $(RELEASE) | tar -x -C bin/release
	go -C bin/release build -trimpath -buildvcs=false -o ../$(@F) ./cmd/keyferry && rm -r bin/release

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
