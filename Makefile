# Each target installs what it needs into the checkout. Only Go and Node have to be there.

.PHONY: build dev test lint postgres

build:
	go build -o bin/ ./cmd/...

dev: build postgres
	bin/levada dev

# The end-to-end tests assert some times, so they run alone. They build the binary themselves, which Go's cache cannot see.
test: postgres
	go test -timeout 9m $$(go list ./... | grep -v /e2e)
	go test -timeout 9m -count 1 -parallel 6 ./e2e

lint:
	@unformatted=$$(gofmt -l $$(go list -f '{{.Dir}}/*.go' ./...)); \
		test -z "$$unformatted" || { echo "run gofmt -w on: $$unformatted"; exit 1; }
	go vet ./...
	go tool staticcheck ./...

postgres:
	@scripts/postgres.sh >/dev/null
