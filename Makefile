# Each target installs what it needs into the checkout. Only Go and Node have to be there.

.PHONY: build release registry dev test race known mutants soak check docs lint postgres

# Only the race detector needs a C compiler.
export CGO_ENABLED = 0

# Go records no commit in a linked worktree, or with -buildvcs=false. The lab's reports need one.
COMMIT ?= $(shell git describe --always --abbrev=40 --dirty --exclude='*' 2>/dev/null)
build:
	go build -ldflags '-X github.com/levada-sync/levada/internal/ops/admin.commit=$(COMMIT)' -o bin/ ./cmd/...

# Builds all that a release would publish, in bin/release, and publishes nothing. See release/README.md.
release: node_modules
	rm -rf bin/release packages/*/dist packages/*/*.tsbuildinfo
	npm run --silent build
	go run ./release -out bin/release

# Serves that release's npm packages on loopback, to install them in a project of your own.
registry: release
	scripts/registry.sh bin/release 4873

# For a cluster: make dev DEV='--nodes 3'. For another address: make dev PORT=8080 DEV='--port 0'.
PORT ?= 5173
dev: build postgres node_modules
	@npm run --silent build
	@bin/levada demo --mutators http://127.0.0.1:$(PORT)/api/mutate $(DEV) -- \
		node_modules/.bin/vite examples/tallyboard/app --port $(PORT)

# Many tests mostly wait, so as many run at once on two cores as on thirty. Those whose servers give up on a silent peer
# within seconds run apart from the lab's, which can take nearly all of two cores, and the end-to-end tests run alone.
# No result is cached, as Go cannot see what the binary is. Vetting is left to make lint.
# The tag "invariants" switches on the costly internal checks. The binary that the end-to-end tests and the lab start is
# built without it, as it is shipped.
TIMED = /internal/(changelog|engine|follow|session/gateway|node|session/record|pg/.*|write)$$
GO_TEST = TMPDIR="$$(scripts/scratch.sh)" go test -tags invariants -vet off -timeout 9m -count 1
test known: export LEVADA_TEST_BINARY = $(CURDIR)/bin/levada
race: export LEVADA_TEST_BINARY = $(CURDIR)/bin/race/levada
test race known mutants: export LEVADA_PG_TEMPLATES = $(CURDIR)/.tools/postgres-templates
test: build postgres node_modules
	@scripts/postgres.sh 17 >/dev/null
	@scripts/program.sh chromium >/dev/null
	@scripts/program.sh haproxy >/dev/null
	@scripts/program.sh firefox >/dev/null
	@scripts/registry.sh
	$(GO_TEST) -p 3 $$(go list ./... | grep -Ev '/e2e|$(TIMED)')
	$(GO_TEST) -p 3 $$(go list ./... | grep -E '$(TIMED)')
	$(GO_TEST) -parallel 12 ./e2e
	npm test
	@unshare --mount true 2>/dev/null || unshare --map-current-user --mount true 2>/dev/null || \
		echo "NOT TESTED: the fault full-disk, which needs Linux, and root or user namespaces"

# The race detector, on the packages that have goroutines, and then on real nodes and the lab itself through a crash and
# every scenario. Those nodes also check their invariants. A race ends its process, which fails the run.
SEQUENTIAL = /(lab/oracle|internal/(ops/config|row|row/.*|dev/typescript|query|query/.*|ivm|ivm/.*|engine/.*))$$
race: export CGO_ENABLED = 1
race: export GORACE = halt_on_error=1
race: postgres
	@command -v "$$(go env CC)" >/dev/null || { echo "make race needs a C compiler, such as gcc"; exit 1; }
	@scripts/postgres.sh 17 >/dev/null
	go build -race -tags invariants -o bin/race/ ./cmd/levada
	$(GO_TEST) -race -p 3 $$(go list ./internal/... ./client/... ./lab/... | grep -Ev '$(SEQUENTIAL)')
	$(GO_TEST) -race -parallel 1 ./cmd/levada-lab -run 'ThroughACrash|InEveryScenario'

# The tests of the open bugs, which are expected to fail. KNOWN chooses some, by ID or by area: make known KNOWN='E3 U'.
# If a tool cannot be fetched, only the tests that need it fail, "for another reason".
known: export CHECK_CACHE ?= /tmp/levada-check-$(shell id -u)
known: build postgres node_modules
	@npm run --silent build
	-@for major in 15 17 18; do scripts/postgres.sh $$major >/dev/null; done
	-@CHECK_BUILT=1 lab/blackbox/run --prepare
	TMPDIR="$$(scripts/scratch.sh)" go run ./lab/known $(KNOWN)

# Plants bugs in the server, one at a time, and shows that each fires and is caught. It takes ten to fifteen minutes on 32 cores.
# MUTANTS adds flags, such as -only refill or -seed 70.
mutants: build postgres
	TMPDIR="$$(scripts/scratch.sh)" go run ./lab/mutants $(MUTANTS)

# Every fault on both example workloads, for about an hour. SOAK adds flags, such as --seed 2 or a larger --scale.
soak: build postgres node_modules
	scripts/soak.sh $(SOAK)

# Checks each promise from outside, against real processes under faults, in about 15 minutes. See lab/blackbox/README.md.
SEED ?= 1
check: node_modules
	node lab/blackbox/all.mjs $(SEED)

# Writes docs/api and llms.txt again. Run it after a change to an exported name, its comment, or the list of pages.
docs: node_modules
	npm run --silent build
	node scripts/reference.mjs

lint: node_modules
	@unformatted=$$(gofmt -l $$(go list -f '{{.Dir}}/*.go' ./...)); \
		test -z "$$unformatted" || { echo "run gofmt -w on: $$unformatted"; exit 1; }
	go vet -tags invariants ./...
	go vet -tags invariants,knownbugs ./...
	go run ./lab/known -check
	go tool staticcheck -tags invariants ./...
	npm run lint

postgres:
	@scripts/postgres.sh >/dev/null

node_modules: package-lock.json
	npm ci --no-audit --no-fund
	@touch $@
