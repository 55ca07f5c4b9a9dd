#!/bin/sh
# Prints the folder of a language's programs: scripts/toolchain.sh dart | kotlin
#
# It takes the one named in LEVADA_DART_BIN or LEVADA_KOTLIN_BIN. Otherwise it installs a pinned version from conda-forge
# into .tools, with micromamba, mamba or conda. The system's is not taken, as formats and lints differ between versions.
set -eu
tools="$(cd "$(dirname "$0")/.." && pwd)/.tools"

case ${1:-} in
dart) named=${LEVADA_DART_BIN:-} variable=LEVADA_DART_BIN version=3.12.1 && set -- dart "dart-sdk=$version" ;;
kotlin) named=${LEVADA_KOTLIN_BIN:-} variable=LEVADA_KOTLIN_BIN version=2.3.20 && set -- kotlin "kotlin=$version" ktlint=1.8.0 openjdk=17 ;;
*) echo "usage: $0 dart | kotlin" >&2 && exit 2 ;;
esac
name=$1 target="$tools/$1-$version"
shift

if [ -n "$named" ]; then
	echo "$named"
	exit 0
fi

# Dart's analyzer needs a file that its package lacks, and Kotlin's launchers an environment that has been activated.
mend_dart() { echo "$version" >"$1/version"; }
mend_kotlin() {
	ln -sf ../libexec/kotlin/bin/kotlinc "$1/bin/kotlinc" && rm "$1/bin/ktlint" &&
		printf '#!/bin/sh\nexec "%s/bin/java" -jar "%s/libexec/ktlint/ktlint-cli-all.jar" "$@"\n' "$1" "$1" >"$1/bin/ktlint" &&
		chmod +x "$1/bin/ktlint"
}

# conda-forge's builds have their own path written into them, so they are installed where they will stay, and then linked.
# The link never replaces a name: several tests may install at once, and the others must leave the first one's files alone.
if [ ! -e "$target" ] && conda=$(command -v micromamba || command -v mamba || command -v conda); then
	echo "installing $* as $target" >&2
	mkdir -p "$tools"
	place=$(mktemp -d "$target.XXXXXX")
	"$conda" create --quiet --yes --prefix "$place/files" --override-channels --channel conda-forge "$@" >&2 &&
		"mend_$name" "$place/files" &&
		node -e 'require("fs").symlinkSync(...process.argv.slice(1))' "${place##*/}/files" "$target" 2>/dev/null ||
		rm -rf "$place"
fi
if [ ! -e "$target" ]; then
	echo "found no $name $version: install micromamba, or name the folder of its programs in $variable" >&2
	exit 1
fi
echo "$target/bin"
