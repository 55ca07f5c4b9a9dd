# A run of the soak, which should come to a verdict.
. lab/known/labrun.sh
on_cores 8 11
OUT=$scratch STARTED=known scripts/soak.sh one guests:wipe-records quaydesk && exit 0
tail -n 3 "$scratch"/*.txt | cut -c1-400
exit 1
