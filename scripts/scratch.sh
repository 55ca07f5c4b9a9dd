#!/bin/sh
# Prints the folder for the tests' temporary files: $TMPDIR if it is set, or else memory if there is plenty.
#
# Dozens of the tests' servers sync their files at once, and a disk that falls seconds behind breaks the bounds that the
# tests put on time. No test cuts the real power, so none needs a real disk.
set -u
needed_kib=$((8 << 20))

roomy() {
	grep -qs ' /dev/shm tmpfs ' /proc/mounts && ! grep -q ' /dev/shm .*noexec' /proc/mounts && [ -w /dev/shm ] &&
		[ "$(df -Pk /dev/shm | awk 'NR == 2 { print $4 }')" -ge $needed_kib ] &&
		[ "$(awk '/^MemAvailable/ { print $2 }' /proc/meminfo)" -ge $((2 * needed_kib)) ]
}

if [ -z "${TMPDIR:-}" ] && roomy; then
	echo /dev/shm
else
	echo "${TMPDIR:-/tmp}"
fi
