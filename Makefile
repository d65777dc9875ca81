# Plain `go build ./cmd/treetop` and `go test ./...` need nothing but Go.

FUZZTIME ?= 30s
ARCHES := amd64 arm64
NFPM ?= go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0
export UMOCI ?= go run github.com/opencontainers/umoci/cmd/umoci@v0.4.7

.PHONY: build demo test soak test-packages test-programs lint lint-go lint-c fuzz generate dist clean

build:
	go build -o bin/treetop ./cmd/treetop

# A small fleet on slow links, with live traffic, until Ctrl-C.
demo: build
	bin/treetop lab demo --coordinators-at 127.0.0.1:7070

# Every test, with none skipped for want of a program.
# TREETOP_TEST_ALL=1 fails a test that would be skipped. It is off elsewhere, so that
# `go test` needs only Go; set it wherever a skip must not pass unseen. There is no
# gain to measure, and no journal entry covers it.
test: test-packages
	$(MAKE) --no-print-directory -j3 lint test-programs
	PATH="$(CURDIR)/bin/test:$$PATH" TREETOP_TEST_ALL=1 TREETOP_TEST_BINARY="$(CURDIR)/bin/test/treetop" \
		go run ./internal/lab/testkit/testall $(SEEDS) $(TESTFLAGS)

# The same, with a fresh seed for each property test.
soak: SEEDS := -fresh
soak: test

test-programs: bin/test/etcd
	go build -buildvcs=false -o bin/test/treetop ./cmd/treetop

test-packages:
	scripts/install-test-packages

# The etcd server of the same release as our client. Debian's is older than that client supports.
# It is built in a module of its own, to keep the server's dependencies out of go.mod.
bin/test/etcd: go.mod
	rm -rf $(@D) && mkdir -p $(@D)
	version=$$(go list -m -f '{{.Version}}' go.etcd.io/etcd/client/v3) && cd $(@D) && go mod init etcd && \
		go get go.etcd.io/etcd/server/v3@$$version && go build -o etcd go.etcd.io/etcd/server/v3

lint: lint-go lint-c

lint-go:
	@files=$$(gofmt -l client cmd deploy internal test) && test -z "$$files" || { echo "run gofmt -w on:" $$files; exit 1; }
	go vet ./...
	go vet -tags e2e ./...
	go tool staticcheck -tags e2e ./...

# This needs clang-format, gcc and nginx-dev, which `make test-packages` installs.
lint-c:
	clang-format --dry-run --Werror deploy/nginx-module/*.[ch]
	CC=gcc CFLAGS='-fanalyzer -Wshadow' deploy/nginx-module/build bin/lint/ngx_http_treetop_module.so

# Each fuzz target in turn. `make test` runs only their seed inputs.
# Go would otherwise spend up to a minute shrinking each new input, which leaves a slow target no time to search.
fuzz:
	@grep -r --include='*_test.go' -o '^func Fuzz[A-Za-z0-9_]*' client cmd internal | while IFS=: read -r file line; do \
		(set -x; go test -run '^$$' -fuzz "^$${line#func }\$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 1x "./$${file%/*}") || exit 1; \
	done

# Needs protoc (Debian: protobuf-compiler). What it makes is checked in.
generate:
	go generate ./...

# Static Linux binaries, Debian and RPM packages, container images, the notices of the code that they contain, and checksums.
# nginx's module is built only for this machine's nginx and architecture. The last lines name what is left out.
# The commit is part of the version, and apt upgrades only to a higher one, so it is stamped whatever GOFLAGS says.
dist:
	go build -buildvcs=true -o bin/treetop ./cmd/treetop
	rm -rf dist && mkdir dist
	deploy/package/notices > dist/NOTICES
	gzip -9nc CHANGELOG.md > dist/changelog.gz
	deploy/package/manual dist/manual
	for arch in $(ARCHES); do \
		CGO_ENABLED=0 GOOS=linux GOARCH=$$arch go build -buildvcs=true -trimpath -ldflags '-s -w' -o dist/treetop-linux-$$arch ./cmd/treetop && \
		export ARCH=$$arch VERSION=$$(bin/treetop --version | cut -d' ' -f3) && \
		$(NFPM) package -f deploy/package/nfpm.yaml -p deb -t dist && \
		$(NFPM) package -f deploy/package/nfpm.yaml -p rpm -t dist && \
		deploy/package/image dist/treetop-linux-$$arch dist/NOTICES $$arch treetop dist/treetop-image-$$arch.tar || exit 1; \
	done
	rm -r dist/changelog.gz dist/manual
	@for arch in $(ARCHES); do \
		deploy/package/nginx-module $$arch $$(bin/treetop --version | cut -d' ' -f3) dist/nginx || [ $$? = 3 ] || exit 1; \
	done
	@cd dist && find * -type f ! -name SHA256SUMS | sort | xargs sha256sum > SHA256SUMS

clean:
	rm -rf bin dist
