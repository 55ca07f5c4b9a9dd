#!/bin/sh
# Compiles the package with a program's sources, for the JVM: build.sh FOLDER [SOURCE...]. It needs only kotlinc, whose
# libraries it copies. Run the program with: java -cp 'FOLDER/*' CLASS
set -eu
output=$1 libraries=$(dirname "$(readlink -f "$(command -v kotlinc)")")/../lib
shift
mkdir -p "$output"
cp "$libraries/kotlin-stdlib.jar" "$libraries/kotlinx-coroutines-core-jvm.jar" "$output"
# The compiler lives too briefly to gain from an optimizing JIT.
JAVA_OPTS="-Xmx2g -XX:TieredStopAtLevel=1 -XX:+UseSerialGC" exec kotlinc -Werror -Wextra -jvm-target 1.8 \
	-cp "$output/kotlinx-coroutines-core-jvm.jar" -d "$output/program.jar" "$(dirname "$0")/src" "$@"
