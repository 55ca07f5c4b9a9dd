#!/bin/sh
# A program for `levada-lab run --guests`: the Dart package. It needs `make native`.
set -eu
cd "$(dirname "$0")/.."
programs=$(scripts/toolchain.sh dart)
LD_LIBRARY_PATH="$PWD/bin" exec "$programs/dart" packages/dart/tool/guests.dart
