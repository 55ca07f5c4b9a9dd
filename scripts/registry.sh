#!/bin/sh
# Serves a release's npm packages from a registry on loopback, until Ctrl-C, for make test-release. The registry has no
# other package, and asks no other registry.
#
#   scripts/registry.sh FOLDER PORT    FOLDER is what make release fills
#   scripts/registry.sh                only installs the registry, Verdaccio, in .tools
set -eu

tool="$(cd "$(dirname "$0")/.." && pwd)/.tools/verdaccio"
verdaccio="$tool/node_modules/.bin/verdaccio"
if [ ! -x "$verdaccio" ]; then
	echo "installing verdaccio as $tool" >&2
	mkdir -p "$tool"
	# Later versions need Node 22. The date fixes the versions of its dependencies.
	npm install --prefix "$tool" --before 2027-01-01 --no-audit --no-fund --ignore-scripts verdaccio@6.8.0 >&2
fi
[ $# -gt 0 ] || exit 0

packages="$(cd "$1/npm" && pwd)" address="127.0.0.1:$2"
scratch=$(mktemp -d)
cd "$scratch"
cat >config.yaml <<'YAML'
storage: storage
max_body_size: 200mb
web: { enable: false }
log: { type: stdout, level: error }
packages:
  "**": { access: $all, publish: $all }
YAML
"$verdaccio" --config config.yaml --listen "$address" &
server=$!
trap 'kill "$server" 2>/dev/null; rm -rf "$scratch"' EXIT
trap exit INT TERM

# These settings replace the user's own, so that nothing can be published anywhere else. npm insists on some token.
echo "//$address/:_authToken=none" >npmrc
local_npm() { npm --userconfig npmrc --registry "http://$address" "--@levada:registry=http://$address" --loglevel error "$@"; }
until local_npm ping --fetch-retries 0 >/dev/null 2>&1; do
	kill -0 "$server"
done
for package in "$packages"/*.tgz; do
	local_npm publish "$package"
done
echo "Ready at http://$address"
wait "$server"
