#!/bin/sh
# Prints the path of a Firefox for tests: $LEVADA_FIREFOX, or else the system's, or else Debian's firefox-esr, which it
# unpacks into .tools together with the libraries that this machine lacks. That needs no root, and installs nothing.
set -eu
[ -n "${LEVADA_FIREFOX:-}" ] && command -v "$LEVADA_FIREFOX" && exit 0
cd "$(dirname "$0")/.."
tools="$PWD/.tools"

use_if_it_runs() {
	if "$1" --version >/dev/null 2>&1; then
		command -v "$1"
		exit 0
	fi
}

unpack() (
	echo "unpacking firefox-esr as $tools/firefox" >&2
	mkdir -p "$tools"
	staging=$(mktemp -d "$tools/staging.XXXXXX")
	trap 'rm -rf "$staging"' EXIT
	cd "$staging"
	mkdir -p lists/partial cache/archives/partial root
	apt() {
		apt-get -qq -o Dir::State::Lists="$staging/lists" -o Dir::Cache="$staging/cache" \
			-o Debug::NoLocking=true "$@"
	}
	apt update >&2
	apt install --download-only --no-install-recommends firefox-esr >&2
	for package in cache/archives/*.deb; do dpkg-deb -x "$package" root; done
	# Debian links parts of Firefox's folder to absolute paths.
	find root/usr/lib/firefox-esr root/usr/share/firefox-esr -type l -lname '/*' | while read -r link; do
		ln -sfnr "root$(readlink "$link")" "$link"
	done
	cat >root/firefox <<-'END'
		#!/bin/sh
		root=$(dirname "$0")
		libraries=$(uname -m)-linux-gnu
		LD_LIBRARY_PATH="$root/usr/lib/$libraries:$root/lib/$libraries" exec "$root/usr/lib/firefox-esr/firefox-esr" "$@"
	END
	chmod +x root/firefox
	# Several tests may unpack at once. The first one's rename succeeds, and the others must leave its files alone.
	node -e 'require("fs").renameSync(...process.argv.slice(1))' "$PWD/root" "$tools/firefox" 2>/dev/null || true
)

for name in "$tools/firefox/firefox" firefox-esr firefox /Applications/Firefox.app/Contents/MacOS/firefox; do
	use_if_it_runs "$name"
done
if command -v apt-get >/dev/null; then
	unpack
	use_if_it_runs "$tools/firefox/firefox"
fi
echo "found no Firefox that runs here: install it with your package manager, or name one in LEVADA_FIREFOX" >&2
exit 1
