# Every Go module in the repository: the product, each example, and the SDKs.
MODULES := . $(patsubst %/go.mod,%,$(wildcard examples/*/go.mod)) sdk
LINTER  ?= go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

# The programs are built with the vector code, which they use where the processor can run it. A plain
# `go build` leaves it out. Only kt/ differs between the two, so that is tested and linted both ways.
export GOEXPERIMENT := simd
PORTABLE := GOEXPERIMENT=nosimd

# The tests of SIM, HEAVY and SIMULATED mostly compute, and keep simulated time or none. Those of SIM and HEAVY take many
# minutes under the race detector, so `make test` runs them without it. The tests of CLUSTERS start real clusters.
# SOCKETS has every other package, among which are those with real sockets and real time-outs.
SIM       := ./internal/testing/simtest
HEAVY     := ./internal/store/... ./internal/sequencer/... ./kt/... ./internal/retire/... ./client/internal/update
SIMULATED := ./client ./internal/relay ./internal/lookup/shared ./internal/transport/admission ./internal/transport/peer ./internal/model/seal
CLUSTERS  := ./internal/cli ./cmd/keyferry-fleet ./internal/admin/local ./internal/admin/deploy/kube ./internal/testing/fleet/faulttest ./internal/admin/backup
SOCKETS    = $(filter-out $(shell go list $(SIM) $(HEAVY) $(SIMULATED) $(CLUSTERS)),$(shell go list ./...))

# Under the race detector every test program, and every node that a test stops, would otherwise sleep for a second as it ends.
export GORACE ?= atexit_sleep_ms=0

# The race detector cannot see a race between simulated tasks, so the simulator's tests get only its checks of pointers.
CHECKPTR := -gcflags=all=-d=checkptr

# `make check` and `make lint` run all of go vet, so the tests do not repeat a part of it for each kind of build.
TEST = go test -vet=off -timeout 60m $(TESTFLAGS)

# A process runs one simulated world at a time, and most other tests use one core too. So each package's tests are dealt
# out to shards. The target shard/MODE/I/N/DIR runs the Ith of a package's N shards.
shards       = $(shell .ci/shards list $(1) $(2) $(3) || echo cannot-list-the-tests)
compile      = go list -export -test -deps $(1) >/dev/null
JOBS        ?= $(shell nproc 2>/dev/null || sysctl -n hw.ncpu)
SIDE_BY_SIDE = $(MAKE) --no-print-directory --keep-going -j

# The parts of `make test` and `make test-long`, longest first.
TIMED_JOBS          = $(call shards,timed,6,$(CLUSTERS)) test-modules $(call shards,timed,30,$(SOCKETS))
COMPUTING_JOBS      = test-portable $(call shards,short,6,$(SIMULATED)) $(call shards,plain,6,$(HEAVY) $(SIM))
LONG_TIMED_JOBS     = test-interrupted-recovery test-default-shape
LONG_COMPUTING_JOBS = test-portable-race $(call shards,race,6,$(HEAVY)) $(call shards,checkptr,6,$(SIM)) \
	$(call shards,plain,6,./internal/transport/admission)

.PHONY: build reference release test-release check check-computing check-seed test test-timed test-computing test-modules test-portable test-portable-race test-long test-long-timed \
	test-long-computing test-interrupted-recovery test-default-shape lint test-sdk test-outbox test-s3 test-vault test-softhsm test-chart last-release \
	test-upgrade test-upgrade-next test-phones test-traces test-planted-client test-planted-sim test-seeds bench-once bench-stores bench-others demo demo-portable model sim-long

build:
	go build -tags release -o bin/ ./cmd/...

# Rewrites docs/reference.md from the commands, settings, metrics and alerts. A test fails while the page is stale.
reference:
	go test ./cmd/keyferry -run ReferenceIsCurrent -update

# Writes the last commit's archives, Debian packages, npm package and checksums to dist/. Needs Linux, Node.js 20 and dpkg-deb.
PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
release:
	rm -rf dist
	deploy/release/build.sh dist $(PLATFORMS)

test-release:
	deploy/release/check.sh

# For use before each commit: the unit tests with no race detector, one seed of the simulation, and one move on a real cluster.
# It leaves out the tests of the two stores, which take minutes to fail each disk operation in turn.
check:
	for m in $(MODULES); do go -C $$m vet ./... || exit; done
	@$(TEST) -short $(SOCKETS)
	@$(SIDE_BY_SIDE) 2 check-computing check-seed
	go run ./cmd/keyferry demo

check-computing:
	@$(TEST) -short $(filter-out %/internal/store %/internal/store/paged,$(shell go list $(SIMULATED) $(HEAVY)))

check-seed:
	@$(TEST) $(SIM) -run 'Seeds$$' -seeds 0

# The two halves never run at once. Beside tests that fill every core, even at the lowest priority, a real node can
# wait seconds for a processor and miss a time-out. See journal/test-schedule.md.
test:
	@$(SIDE_BY_SIDE) 1 test-timed test-computing

# Under the race detector even an idle cluster can take a core. So six cores get one shard, which runs two tests at once.
# None starts before the compiler has finished.
test-timed:
	@$(call compile,-race $(CLUSTERS) $(SOCKETS))
	@$(SIDE_BY_SIDE) $$((($(JOBS) + 5) / 6)) $(TIMED_JOBS)

test-computing:
	@$(call compile,-race $(SIMULATED)) & $(call compile,$(HEAVY) $(SIM)) && wait $$!
	@$(SIDE_BY_SIDE) $(JOBS) $(COMPUTING_JOBS)

test-long:
	@$(SIDE_BY_SIDE) 1 test-long-timed test-long-computing

test-long-timed: $(LONG_TIMED_JOBS)

test-long-computing:
	@$(call compile,-race $(HEAVY)) && $(call compile,$(CHECKPTR) $(SIM))
	@$(SIDE_BY_SIDE) $(JOBS) $(LONG_COMPUTING_JOBS)

shard/timed/%: MODE = -race -short -parallel $$(($(JOBS) < 4 ? 1 : 2))
shard/short/%: MODE = -race -short
shard/race/%: MODE = -race
shard/checkptr/%: MODE = $(CHECKPTR)
shard/%:
	@echo $* | { IFS=/ read -r mode i n dir; names=$$(.ci/shards pattern $$i $$n $$dir) && GOMAXPROCS=4 $(TEST) $(MODE) -run "$$names" ./$$dir; }

test-modules:
	for m in $(filter-out .,$(MODULES)); do (cd $$m && $(TEST) -race ./...) || exit; done

test-portable:
	$(PORTABLE) $(TEST) ./kt/...

test-portable-race:
	$(PORTABLE) $(TEST) -race ./kt/...

# These two and admission's are the only tests that -short leaves out of `make test`.
test-interrupted-recovery:
	$(TEST) ./internal/cli -run InterruptedAtEachFile

test-default-shape:
	$(TEST) ./cmd/keyferry-fleet -run DefaultShape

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
test-s3: export PATH := $(PATH):$(CURDIR)/bin/_seaweed/bin
test-s3:
	$(TEST) -count=1 ./internal/admin/backup -run S3 -weed '$(WEED)'

# Needs Vault, whose program VAULT names. The test starts its own server on loopback.
VAULT ?= vault
test-vault: export PATH := $(PATH):$(CURDIR)/bin/_vault/bin
test-vault:
	$(TEST) -count=1 ./internal/admin/local -run Vault -vault '$(VAULT)'

# Needs SoftHSM, whose library SOFTHSM names, OpenSC's pkcs11-tool, and a C compiler. The tests make their own tokens.
SOFTHSM ?= /usr/lib/softhsm/libsofthsm2.so
test-softhsm:
	$(TEST) -count=1 ./internal/admin/local -run SoftHSM -softhsm '$(SOFTHSM)'

# Needs helm, kubectl, etcd, and Kubernetes' API server, scheduler and controller manager. See deploy/chart/README.md.
test-chart: export PATH := $(PATH):$(CURDIR)/bin/_kube/bin
test-chart:
	$(TEST) -count=1 ./internal/admin/deploy/kube -run Chart -chart

# The last release, built from its commit. The underscore hides its source from any `go list ./...` that runs meanwhile.
RELEASE := a753aa65
last-release: bin/keyferry-$(RELEASE)
bin/keyferry-$(RELEASE):
	rm -rf bin/_release && mkdir -p bin/_release && git archive $(RELEASE) | tar -x -C bin/_release
	go -C bin/_release build -trimpath -buildvcs=false -o ../$(@F) ./cmd/keyferry && rm -r bin/_release

# Rolls this tree through a cluster of FROM under load. See internal/transport/protocol/README.md.
FROM ?= bin/keyferry-$(RELEASE)
test-upgrade: $(FROM)
	$(TEST) -count=1 -v ./internal/admin/local -run RollingUpgrade -upgrade -from '$(abspath $(FROM))'

test-upgrade-next:
	@$(MAKE) --no-print-directory test-upgrade FROM=

test-phones:
	$(PORTABLE) $(TEST) ./client -run BuildsForPhones -cross

# The search for dishonest logs keeps little memory, and would spend a third of its time collecting.
test-traces:
	GOGC=400 $(TEST) ./client -run SearchFindsNo -traces 0-11999

test-planted-client:
	GOGC=400 $(TEST) ./client -run SearchFindsPlanted -plant -traces 0-99999 -parallel 4 -v

test-planted-sim:
	$(TEST) $(SIM) -run Planted -plant -seeds 0-499 -v

test-seeds:
	@$(MAKE) --no-print-directory sim-long SEEDS=0-299 SIMFLAGS=

# The stores' benchmarks have no time-outs, and their writes could hold up a real node's fsync. So CI runs them apart.
BENCH = go test -vet=off -timeout 60m -short -p 2 -run '^$$' -bench . -benchtime 1x
bench-once: bench-stores bench-others

bench-stores:
	$(BENCH) ./internal/store/...

bench-others:
	@$(BENCH) $(filter-out $(shell go list ./internal/store/...),$(shell go list ./...))

# The demo, run from outside the checkout: as a release is built, and as `go install` builds it.
demo: build
	cd / && '$(CURDIR)/bin/keyferry' version && '$(CURDIR)/bin/keyferry' demo

demo-portable:
	$(PORTABLE) GOBIN='$(CURDIR)/bin/portable' go install ./cmd/...
	cd / && '$(CURDIR)/bin/portable/keyferry' demo

MODEL  ?= deploy/fleet/268.toml
FACTOR ?= 32

# The scale model. It needs root and 35 GB of disk. See cmd/keyferry-fleet/README.md.
model: build
	bin/keyferry-fleet drill wave --model $(MODEL) --scale $$(awk 'BEGIN { print 1/$(FACTOR) }') \
		--hurry-to 70 --calm 20s --warm 10s --in-flight $$((16384/$(FACTOR))) --patience 4m --stall-limit 5m --check-share 0.02 $(DRILLFLAGS)

SEEDS    ?= 0-9999
SIMFLAGS ?= -test.v
ENDS     := $(subst -, ,$(SEEDS))

# A simulated world seeds crypto/rand for its whole process, so each seed gets a process.
sim-long:
	go test -c -o bin/simtest.test $(SIM)
	seq -f %.0f $(firstword $(ENDS)) $(lastword $(ENDS)) | \
		GOMAXPROCS=1 xargs -n 1 -P $(JOBS) bin/simtest.test -test.run '^Test[A-Za-z]*Seeds$$' $(SIMFLAGS) -seeds

# The jobs of each step of .ci/run, longest first. A job that has a real time-out must be among the timed ones.
ci-build-jobs:
	@echo ci-install compile-race compile-checkptr compile-plain compile-portable build last-release
ci-background-jobs:
	@echo test-seeds
ci-computing-jobs:
	@echo lint test-planted-sim test-planted-client bench-stores test-traces test-phones $(LONG_COMPUTING_JOBS) $(COMPUTING_JOBS)
ci-timed-jobs:
	@echo test-upgrade test-upgrade-next check test-release test-chart test-vault test-softhsm test-sdk bench-others $(LONG_TIMED_JOBS) test-outbox demo-portable demo test-s3 $(TIMED_JOBS)

ci-install:
	.ci/install
compile-race:
	$(call compile,-race ./...)
compile-checkptr:
	$(call compile,$(CHECKPTR) $(SIM))
compile-plain:
	$(call compile,./...)
compile-portable:
	$(PORTABLE) $(call compile,./cmd/... ./kt/...)
