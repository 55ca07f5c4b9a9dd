# shellcheck shell=bash
# Earshot's job changes a counter in 20,000 episodes. Here that counter is in the family that every feed shows.
. lab/known/labrun.sh
cp -r examples/earshot/workload "$scratch/earshot"
sed -i 's/\["notes", "plays"\]/["notes"]/' "$scratch/earshot/workload.json"
run_lab --workload "$scratch/earshot" --clients 3000 --node-cores 1 --only-rates --rate writes/play.sql=20 \
	--seconds 36 --warmup 3 --states 2 --spot-checks 2 --full-clients 2
echo "beside a bulk change, commits took up to $(report r.commit_without_hot_ms.max) ms"
holds 'r.commit_without_hot_ms.max <= 1000'
