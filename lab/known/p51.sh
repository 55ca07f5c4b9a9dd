# shellcheck shell=bash
# A run of the soak. No migration should cost a client its socket.
# It compares fewer states with SQL afterwards, which has no bearing on that, so as to end within four minutes on busy cores.
. lab/known/labrun.sh
on_cores 4 7
OUT=$scratch STARTED=known scripts/soak.sh one migrate-no-trigger quaydesk --states 200 && exit 0
tail -n 3 "$scratch"/*.txt | cut -c1-400
exit 1
