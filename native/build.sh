#!/bin/sh
# Builds the native core: native/build.sh [OUTPUT]. GOOS, GOARCH and CC choose the target, as in README.md.
set -eu
cd "$(dirname "$0")/.."
export CGO_ENABLED=1
# Only levada.h is exported, since the host may have a SQLite of its own.
export CGO_CFLAGS="-O2 -DSQLITE_API=__attribute__((visibility(\"hidden\"))) -ffunction-sections -fdata-sections ${CGO_CFLAGS:-}"
mode=c-shared
case $(go env GOOS) in
ios) mode=c-archive name=liblevada.a link= ;;
darwin) name=liblevada.dylib link=-Wl,-install_name,@rpath/liblevada.dylib ;;
# Android 15 has pages of 16 KiB.
*) name=liblevada.so link="-Wl,-soname,liblevada.so,--version-script=$PWD/native/exports.map,--gc-sections,-z,max-page-size=16384" ;;
esac
output=${1:-bin/$name}
go build -buildmode $mode -trimpath -tags "sqlite_omit_load_extension ${TAGS:-}" -ldflags "-s -w -extldflags '$link'" -o "$output" ./native
rm -f "${output%.*}.h" # cgo's own
cp native/levada.h "$(dirname "$output")/"
