#!/bin/sh
# Prints the path of a Chromium for tests. If there is none on the PATH, it installs Playwright's into .tools.
set -eu
for name in ${LEVADA_CHROMIUM:-} chromium chromium-browser google-chrome; do
	command -v "$name" && exit 0
done
cd "$(dirname "$0")/.."
export PLAYWRIGHT_BROWSERS_PATH="$PWD/.tools/browsers"
path=$(node -p 'require("playwright-core").chromium.executablePath()')
if [ ! -x "$path" ] && ! npx playwright-core install --no-shell chromium >&2; then
	echo "could not install Chromium; install it with your package manager, or name one in LEVADA_CHROMIUM" >&2
	exit 1
fi
echo "$path"
