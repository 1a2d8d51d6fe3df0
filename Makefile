# Every Go module in the repository: the product, and each example.
MODULES := . $(patsubst %/go.mod,%,$(wildcard examples/*/go.mod))
LINTER  := go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

.PHONY: build test lint sim-long

build:
	go build -o bin/ ./cmd/...

test:
	for m in $(MODULES); do go -C $$m test -race -timeout 20m ./... || exit; done

lint:
	for m in $(MODULES); do (cd $$m && go vet ./... && $(LINTER) run ./...) || exit; done

SEEDS ?= 0-9999

sim-long:
	go test ./internal/simtest -run '^TestSeeds$$' -timeout 0 -v -seeds $(SEEDS)
