#!/bin/sh
# The program for `levada-lab run --guests`: the TypeScript client, in Node and in Chromium. It needs `npm ci`.
set -eu
cd "$(dirname "$0")/.."
# Two folders down, as packages/testing/dev.ts is, which finds the checkout by that.
program=node_modules/.cache/guests.mjs
node_modules/.bin/esbuild packages/client/test/lab/main.ts --bundle --platform=node --format=esm --packages=external \
	--log-level=error --outfile="$program.$$"
mv "$program.$$" "$program"
exec node "$program"
