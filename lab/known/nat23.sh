# shellcheck shell=bash
# The native core needs cgo, which the other tests are built without.
command -v "$(go env CC)" >/dev/null || exit 0
CGO_ENABLED=1 go test -tags invariants,knownbugs -count 1 ./native/test -run '^TestLivePagesMissNoRowThatAnInsertHasMoved$'
