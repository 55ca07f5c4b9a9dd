#!/usr/bin/env bash
# Upgrades a cluster and its devices from an older commit to this checkout, which must be built. See README.md.
set -euo pipefail
cd "$(dirname "$0")/../.."

if ! commit=$(git rev-parse --quiet --verify "$1^{commit}" 2>/dev/null); then
	exec scripts/untested.sh "the upgrade from $1, since this clone lacks that commit"
fi

# The old packages find each other through the link, and all else in this checkout's node_modules.
old=$PWD/.tools/upgrade/$commit
if [ ! -e "$old/built" ]; then
	rm -rf "$old"
	mkdir -p "$old/node_modules/@levada"
	git archive "$commit" | tar -x -C "$old"
	ln -s ../../packages/client "$old/node_modules/@levada/client"
	go -C "$old" build -buildvcs=false -o bin/ ./cmd/levada
	node_modules/.bin/tsc -b --noCheck "$old/packages/server"
	[ ! -e "$old/packages/client/build.mjs" ] || node "$old/packages/client/build.mjs"
	touch "$old/built"
fi

for root in "$old" "$PWD"; do
	go -C "$root" build -buildvcs=false -o bin/upgrade/goapp "$PWD/lab/upgrade/goapp/main.go"
done
node_modules/.bin/esbuild lab/upgrade/{main,app,backend}.ts --outdir=bin/upgrade \
	--bundle --packages=external --platform=node --format=esm --sourcemap --log-level=warning

PG_BIN=$(scripts/postgres.sh)
CHROMIUM=$(scripts/program.sh chromium)
PG_TOOLS=$PG_BIN
[ -x "$PG_TOOLS/pg_dump" ] || PG_TOOLS=$(scripts/postgres.sh 17)
export PG_BIN PG_TOOLS CHROMIUM
exec node --enable-source-maps bin/upgrade/main.js "$old"
