#!/bin/sh
# Prints the path of an HAProxy for tests: $LEVADA_HAPROXY, one on the PATH, or else the system's package, which it
# unpacks into .tools with the libraries that are missing. That needs apt, but not root, and changes nothing elsewhere.
set -eu
target="$(cd "$(dirname "$0")/.." && pwd)/.tools/haproxy"

use_if_it_runs() {
	if "$1" -v >/dev/null 2>&1; then
		command -v "$1"
		exit 0
	fi
}

for name in ${LEVADA_HAPROXY:-} haproxy /usr/sbin/haproxy "$target/haproxy"; do
	use_if_it_runs "$name"
done

unpack() (
	echo "installing the package haproxy as $target" >&2
	mkdir -p "$(dirname "$target")"
	staging=$(mktemp -d "$(dirname "$target")/staging.XXXXXX")
	trap 'rm -rf "$staging"' EXIT
	cd "$staging"
	# The machine's own lists of packages may be missing or old, so these are private ones.
	mkdir -p lists/partial cache/archives/partial root
	apt="apt-get -qq -o Dir::State::Lists=$staging/lists -o Dir::Cache=$staging/cache -o Debug::NoLocking=true"
	apt="$apt -o APT::Sandbox::User=$(id -un)"
	$apt update
	$apt --simulate --no-install-recommends install haproxy | awk '$1 == "Inst" { print $2 }' | xargs $apt download
	for package in *.deb; do
		dpkg -x "$package" root
	done
	cat >root/haproxy <<'WRAPPER'
#!/bin/sh
root=$(dirname "$0")
LD_LIBRARY_PATH=$(printf '%s:' "$root"/usr/lib/*-linux-* "$root"/lib/*-linux-*)$root/usr/lib exec "$root/usr/sbin/haproxy" "$@"
WRAPPER
	chmod +x root/haproxy
	# Several tests may install at once. The first one's rename succeeds, and the others must leave its files alone.
	mv -T root "$target" 2>/dev/null || true
)

if command -v apt-get >/dev/null; then
	unpack >&2
	use_if_it_runs "$target/haproxy"
fi
echo "found no HAProxy that runs here: install it with your package manager, or name one in LEVADA_HAPROXY" >&2
exit 1
