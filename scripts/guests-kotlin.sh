#!/bin/sh
# A program for `levada-lab run --guests`: the Kotlin package. It needs `make kotlin-guests`.
set -eu
cd "$(dirname "$0")/.."
programs=$(scripts/toolchain.sh kotlin)
exec "$programs/java" -Djava.library.path=bin/jvm -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -cp 'bin/kotlin-guests/*' levada.guests.GuestsKt
