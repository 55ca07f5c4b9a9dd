# shellcheck shell=bash
# A run of the soak, on few cores. No tab should give up its storage. It shows the bug only by chance.
# It compares fewer states with SQL afterwards, which has no bearing on that.
. lab/known/labrun.sh
on_cores 8 9
OUT=$scratch STARTED=known scripts/soak.sh one guests:migrate tallyboard --states 200 && exit 0
grep -m 1 -o 'another tab holds the database' "$scratch"/*.txt ||
	grep -a -m 10 -A 6 -E 'Error:|found fault' "$scratch"/*.txt | cut -c1-600
exit 1
