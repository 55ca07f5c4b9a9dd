#!/bin/sh
# Prints the path of a program that the tests or the lint need: scripts/program.sh chromium | firefox | haproxy | nginx | shellcheck
#
# It takes the one named in LEVADA_CHROMIUM and so on, or else the system's. Failing that, it unpacks Debian's package
# into .tools, with the libraries that this machine lacks. That needs apt but not root, and changes nothing elsewhere.
set -eu
cd "$(dirname "$0")/.."
name=${1:-} tools="$PWD/.tools" version=--version

# Each has its package, the program's path in that package, and the names by which a system may have it.
case $name in
chromium) # a whole browser: the headless shell neither hides nor freezes a tab as users' browsers do
	named=${LEVADA_CHROMIUM:-} package=chromium path=usr/lib/chromium/chromium
	set -- chromium chromium-browser google-chrome "/Applications/Google Chrome.app/Contents/MacOS/Google Chrome"
	;;
firefox)
	named=${LEVADA_FIREFOX:-} package=firefox-esr path=usr/lib/firefox-esr/firefox-esr
	set -- firefox-esr firefox /Applications/Firefox.app/Contents/MacOS/firefox
	;;
haproxy)
	named=${LEVADA_HAPROXY:-} package=haproxy path=usr/sbin/haproxy version=-v
	set -- haproxy /usr/sbin/haproxy
	;;
nginx)
	named=${LEVADA_NGINX:-} package=nginx path=usr/sbin/nginx version=-v
	set -- nginx /usr/sbin/nginx
	;;
shellcheck)
	named=${LEVADA_SHELLCHECK:-} package=shellcheck path=usr/bin/shellcheck
	set -- shellcheck
	;;
*) echo "usage: $0 chromium | firefox | haproxy | nginx | shellcheck" >&2 && exit 2 ;;
esac

use_if_it_runs() {
	if "$1" $version >/dev/null 2>&1; then
		command -v "$1"
		exit 0
	fi
}

# The machine's own lists of packages may be missing or old, so these are private ones.
private_apt() {
	apt-get -qq -o Dir::State::Lists="$PWD/lists" -o Dir::Cache="$PWD/cache" -o Debug::NoLocking=true \
		-o APT::Sandbox::User="$(id -un)" "$@"
}

unpack() (
	echo "unpacking the package $package as $tools/debian/$name"
	mkdir -p "$tools"
	staging=$(mktemp -d "$tools/staging.XXXXXX")
	trap 'rm -rf "$staging"' EXIT
	cd "$staging"
	mkdir -p lists/partial cache/archives/partial root
	private_apt update || exit 0
	missing=$(private_apt --simulate --no-install-recommends install "$package" | awk '$1 == "Inst" { print $2 }')
	[ -n "$missing" ] || exit 0
	# shellcheck disable=SC2086 # a list of names
	private_apt download $missing
	for file in *.deb; do dpkg-deb -x "$file" root; done
	# Debian links some files by their absolute paths.
	find root -type l -lname '/*' | while read -r link; do
		[ ! -e "root$(readlink "$link")" ] || ln -sfnr "root$(readlink "$link")" "$link"
	done
	cat >root/run <<-END
		#!/bin/sh
		root=\$(dirname "\$0") libraries=$(uname -m)-linux-gnu
		export LD_LIBRARY_PATH="\$root/usr/lib/\$libraries:\$root/usr/lib/\$libraries/pulseaudio:\$root/lib/\$libraries:\$root/usr/lib"
		exec "\$root/$path" "\$@"
	END
	chmod +x root/run
	# Several tests may unpack at once. The first one's rename succeeds, and the others must leave its files alone.
	mkdir -p "$tools/debian"
	mv -T root "$tools/debian/$name" 2>/dev/null || true
)

if [ -n "$named" ]; then
	use_if_it_runs "$named"
	echo "$named does not run: name another $name, or unset the variable that names it" >&2
	exit 1
fi
for candidate in "$@" "$tools/debian/$name/run"; do
	use_if_it_runs "$candidate"
done
if [ ! -d "$tools/debian/$name" ] && [ ! -d "$tools/playwright/$name" ] && command -v apt-get >/dev/null; then
	unpack >&2
	use_if_it_runs "$tools/debian/$name/run"
fi
if [ "$name" = chromium ]; then
	export PLAYWRIGHT_BROWSERS_PATH="$tools/playwright/$name"
	path=$(node -p 'require("playwright-core").chromium.executablePath()')
	[ -x "$path" ] || node_modules/.bin/playwright-core install --no-shell chromium >&2 || true
	use_if_it_runs "$path"
fi
echo "found no $name that runs here: install it with your package manager, or name one in LEVADA_$(echo "$name" | tr '[:lower:]' '[:upper:]')" >&2
exit 1
