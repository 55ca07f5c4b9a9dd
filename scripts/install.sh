#!/bin/sh
# Installs Levada from this checkout in the npm project of the current folder. See release/README.md.
#
#   path/to/levada/scripts/install.sh [--all-platforms]
#   npx --yes git+URL [--all-platforms]
set -eu
fail() { echo "$1" >&2 && exit 1; }

project=$(pwd -P)
case $* in "" | --all-platforms) ;; *) fail "usage, in your project's folder: $0 [--all-platforms]" ;; esac
[ -f package.json ] || fail "$project has no package.json: run this in your project's folder, or make one with npm init"
for program in go node npm make; do
	command -v $program >/dev/null || fail "building Levada needs $program, which is not on the PATH"
done
cd "$(node -p 'path.join(fs.realpathSync(process.argv[1]), "../..")' "$0")"
[ "$PWD" != "$project" ] || fail "this is Levada's own checkout: run the command in your project's folder"

export CGO_ENABLED=0
echo "Building Levada, which takes about a minute the first time."
if [ -n "${LEVADA_TEST_BINARY:-}" ]; then # other tests are using the files that a build would replace
	set -- -binary "$LEVADA_TEST_BINARY" "$@"
elif [ -f package-lock.json ]; then # npx leaves that out of a clone, and has built its packages
	npm_config_loglevel=error make --silent -j 2 build packages
	set -- -binary bin/levada "$@"
fi
go run ./release -into "$project" "$@"
