#!/usr/bin/env node
// The standard pass, from the project's root: `all.mjs SEED`, or `all.mjs SEED plants` to see that each planted bug is caught.
// CHECK_JOBS runs go at once, on the ports from CHECK_PORT, a hundred for each. CHECK_ONLY is a pattern for the flags of the runs to make.
import { spawn, spawnSync } from "node:child_process";
import { chmodSync, mkdtempSync, openSync, readFileSync, rmSync } from "node:fs";
import { availableParallelism, tmpdir } from "node:os";
import { fileURLToPath } from "node:url";

const RUN = fileURLToPath(new URL("run", import.meta.url));
const HUNG_MS = 15 * 60000; // a run that takes so long is ended, and counts as one that could not run
const seed = Number(process.argv[2] ?? 1),
  plants = process.argv[3] === "plants",
  only = new RegExp(process.env.CHECK_ONLY ?? "");
const jobs = Number(process.env.CHECK_JOBS ?? Math.min(Math.max(availableParallelism() >> 2, 2), 8)),
  port = Number(process.env.CHECK_PORT ?? 22000);

// Each run has its flags, and then its version of Postgres. Its seed decides on the event trigger and on the tailers.
const MIGRATIONS =
  "add-column,drop-column,rename-column,rewrite-column,rewrite-key,rewrite-rule-column,rewrite-members,index,apply-rules,reword-rules,apply-queries";
const LOSSY = '--standby async --settings {"failover_may_lose_writes":true}';
const RUNS = [
  [
    "--reloads --seconds 110 --in-order --faults drain-node,rolling-restart,old-node-disk,wipe-node,wipe-records,drop-slot,greedy-queries,apply-queries,apply-rules,roll-back-postgres,long-silence-node-log",
  ],
  ["--reloads --seconds 95 --overlap 2"],
  [
    "--seconds 95 --overlap 2 --standby sync --tls --faults failover,failover,kill-standby,silence-standby,end-sessions,crash-postgres,kill-tailer,kill-node,old-node-disk,wipe-node,renew-cert,apply-rules",
    "17",
  ],
  ["--reloads --seconds 95 --overlap 3 --balancer least"],
  [
    "--reloads --seconds 95 --overlap 2 --standby async --faults failover,roll-back-postgres,roll-back-postgres-unseen,roll-back-everything,roll-back-some,vanish-node,drop-slot,old-disks,old-node-disks,wipe-everything,wipe-records,isolate-node",
  ],
  [
    `--reloads --seconds 95 --overlap 3 --faults ${MIGRATIONS},kill-node,drain-node,old-node-disk,kill-tailer,pause-tailer,silence-node-log,crash-postgres`,
  ],
  ["--reloads --seconds 80 --overlap 2 --alone"],
  ["--reloads --seconds 80 --overlap 2 --clients 20 --workers 4 --http --balancer least --tls"],
  ["--seconds 80 --overlap 3 --chain 2 --any-query --async"],
  [
    "--reloads --seconds 70 --calm 5 --clients 20 --overlap 2 --in-order --faults roll-back-postgres,apply-rules,roll-back-postgres,kill-all-nodes,roll-back-postgres,isolate-node,roll-back-postgres-unseen,apply-queries",
  ],
  ["--seconds 30 --calm 3 --clients 12 --standby async --faults failover"],
  [`--reloads --seconds 40 --calm 3 --clients 12 ${LOSSY} --faults failover`],
  [
    "--seconds 60 --calm 5 --clients 20 --locale icu --in-order --faults long-strand-node,strand-node-and-restart-others",
  ],
  ["--seconds 40 --calm 5 --clients 20 --locale libc --faults strand-holder-with-log"],
  ["--scene writes --seconds 60 --faults lock"],
  ["--scene writes --seconds 40 --faults outage"],
  ["--scene writes --seconds 30"],
  ["--scene shared --seconds 60"],
  ["--scene plain --seconds 50"],
  ["--scene hostile"],
  ["--scene tabs --seconds 40"],
  ["--scene shapes --seconds 45 --trigger yes"],
  ["--scene shapes --seconds 45 --trigger no"],
  ["--scene feed --seconds 40"],
  ["--scene words --seconds 25 --locale icu"],
  ["--scene words --seconds 25 --locale libc"],
  ["--scene columns --seconds 30 --trigger yes"],
  ["--scene columns --seconds 30 --trigger no"],
  ["--scene releases --seconds 30 --trigger yes"],
  ["--scene releases --seconds 30 --trigger no"],
  ["--scene dumps --seconds 45 --trigger yes", "17"],
  ["--scene dumps --seconds 45 --trigger no", "17"],
  ["--scene pending --seconds 20"],
  ["--scene replicas --seconds 40"],
  [
    `--reloads --seconds 70 --calm 3 --clients 12 ${LOSSY} --in-order --faults failover-and-kill-scanner,drop-slot-and-kill-scanner,failover-and-kill-all-nodes,failover-and-cut-scanner`,
  ],
  [
    "--reloads --seconds 100 --calm 3 --clients 12 --equal --in-order --faults kill-node,wipe-node,rolling-restart,old-node-disk,pause-node,kill-all-nodes,flip-node-disk,old-node-disks,wipe-all-nodes",
  ],
  ["--scene bulk --seconds 95"],
  ["--scene presence"],
  ["--scene places"],
  ["--scene spares"],
  ["--scene sessions --seconds 50"],
  ["--scene cold --seconds 30"],
  ["--scene edits --seconds 35"],
  ["--scene search --seconds 30"],
  ["--scene expressions --seconds 25"],
  ["--scene totals --seconds 25"],
  ["--scene field --seconds 30"],
  ["--scene guards --seconds 35"],
  ["--seconds 30 --calm 3 --clients 12 --standby async --faults failover-without-backend"],
  ["--seconds 35 --calm 3 --clients 12 --standby async --both-hosts --faults failover-from-hung-primary"],
  ["--seconds 80 --calm 3 --clients 12 --equal --in-order --faults split-equals,long-isolate-equal,long-strand-equal"],
  ["--scene lacking --seconds 45 --trigger yes", "17"],
  ["--scene lacking --seconds 45 --trigger no", "17"],
  ["--scene copies --seconds 20"],
  ["--scene files --seconds 20"],
  ["--scene dumps --seconds 10 --faults everything-without-nodes", "17"],
  ["--scene lacking --seconds 45 --faults only-without-table,only-without-levada,only-before-release", "17"],
  ["--scene dumps --seconds 20 --faults audited-without-nodes", "17"],
  ["--scene lacking --seconds 20 --faults audited-before-release", "17"],
  ["--scene tallyboard --seconds 45", "17"],
];
// This one has the machine to itself, and goes first.
const CROWD = [
  "--clients 200 --workers 5 --seconds 45 --calm 15 --in-order --faults kill-node,drain-node,wipe-node,kill-all-nodes",
];
const SMALL = "--seconds 12 --clients 12 --calm 3";
const PLANTS = {
  "late-row": "one-version",
  "late-aggregate": "aggregates one-version",
  "lost-delete": "only-needed-rows",
  "false-save": "saved-means-committed",
  zombie: "rejected-shown",
  "bad-digest": "no-wrong-patch",
  double: "at-most-once",
  leak: "only-readable-rows",
  slow: "within-a-second",
  "wrong-id": "real-ids",
  "early-catch-up": "catch-up",
  "stale-claims": "only-readable-rows",
  resend: "no-needless-resync",
  "lost-save": "saved-is-kept",
  "needless-epoch": "keeps-the-epoch",
  "late-delete": "only-needed-rows",
  "wide-closure": "no-needless-refusal",
  "kept-query": "declared-only",
  "no-basis": "held-if-lost",
  "wrong-basis": "held-only-if-lost",
  "dropped-held": "held-is-kept",
  "forgotten-ids": "real-ids",
  "needless-rewind": "keeps-the-epoch",
  "refused-token": "convergence",
  "refused-query": "no-needless-refusal",
  "kept-fork": "one-version aggregates",
  "forgotten-fork": "one-version aggregates",
};
// These need faults. The image of Postgres is taken first, so the restore takes the apply back.
const RESTORED = "--overlap 2 --in-order --faults roll-back-postgres";
const PLANT_FAULTS = {
  "lost-save": "--standby sync --faults failover --seconds 20",
  "kept-fork": `${LOSSY} --faults lossy-failover`,
  "forgotten-fork": `${LOSSY} --faults failover-and-kill-all-nodes`,
  "wide-closure": `${RESTORED},apply-rules`,
  "kept-query": `${RESTORED},apply-queries`,
  ...Object.fromEntries(
    ["no-basis", "dropped-held", "forgotten-ids", "needless-rewind"].map((name) => [name, "--faults roll-back-postgres"]),
  ),
};
// These are planted in a scene, which each names first.
const SCENE_PLANTS = {
  "byte-order": ["words --locale icu --seconds 4", "one-version"],
  "lost-upsert": ["writes --seconds 4", "upsert-takes-effect"],
  "fresh-key": ["plain --seconds 4", "at-most-once"],
  "half-commit": ["writes --seconds 4", "whole-or-nothing"],
  "rounded-json": ["writes --seconds 4", "untouched-stays"],
  "give-up": ["writes --seconds 4 --faults brief-outage", "right-outcome"],
  "stale-read": ["writes --seconds 6", "no-lost-update"],
  "open-crew": ["shared --seconds 4 --faults none", "write-rules-hold"],
  "silent-quota": ["tabs --seconds 10", "queued-is-sent"],
  "lost-mark": ["feed --seconds 6", "one-version"],
  "late-detach": ["shapes --seconds 15", "one-version"],
  withdrawn: ["releases --seconds 4 --faults release", "no-needless-refusal"],
  "copied-swap": ["releases --seconds 4 --faults swap", "follows-renames"],
  "new-columns": ["columns --seconds 4 --faults add", "only-named-columns"],
  "early-resume": ["dumps --seconds 4", "writes-wait", "17"],
  "old-sequence": ["dumps --seconds 4", "fresh-ids", "17"],
  "no-upload": ["files --seconds 4 --faults none", "after-upload"],
  "made-up-null": ["pending --seconds 4 --faults none", "no-made-up-values"],
  "awaited-reports": ["replicas --seconds 1 --faults pause-reports", "never-holds-up"],
  "unawaited-standby": ["replicas --seconds 1 --faults deafen-standby", "awaits-the-standby"],
  "kept-queue": ["tabs --seconds 4", "rejected-shown"],
  "refused-token": ["words --seconds 4 --faults none", "convergence"],
  "refused-query": ["words --seconds 4 --faults none", "no-needless-refusal"],
  "open-diary": ["hostile --faults trespass", "only-readable-rows"],
  stalled: ["hostile --faults trespass", "delays-only-itself"],
  "carried-write": ["shared --seconds 6 --faults none", "write-rules-hold"],
  "cold-skip": ["cold --seconds 6 --faults none", "one-version"],
  "stale-edit": ["edits --seconds 25 --faults lose-patches", "no-wrong-patch one-version"],
  "no-edits": ["edits --seconds 4 --faults none", "sends-little"],
  "unguarded-write": ["sessions --seconds 1 --faults ban-unheard", "session-ends"],
  "endless-session": ["sessions --seconds 1 --faults ban", "session-ends"],
  "open-room": ["presence", "only-admitted"],
  ghosts: ["presence", "gone-in-time"],
  "no-secret": ["guards --seconds 1 --faults none", "keeps-secrets"],
  "synced-remark": ["guards --seconds 1 --faults none", "only-named-columns"],
  "endless-token": ["guards --seconds 6 --faults none", "only-good-tokens"],
  "open-fees": ["search --seconds 4 --faults none", "only-readable-cells"],
  "open-costs": ["expressions --seconds 4 --faults none", "one-version"],
  "no-condition": ["field --seconds 4 --faults none", "conditions-hold"],
  "any-crew": ["field --seconds 4 --faults none", "acts-as-the-user"],
  "open-bills": ["totals --seconds 4 --faults none", "one-version"],
  "one-family": ["search --seconds 4 --faults none", "only-needed-cells"],
};

// The promises of PROMISES.md that each verdict covers.
const COVERS = {
  "saved-means-committed": "B1 1 3 18 28 32",
  "at-most-once": "B1 2 31 D3 D29",
  "saved-is-kept": "B1 B15 3 39",
  "in-order": "19",
  "after-upload": "127",
  "one-version":
    "B2 B9 B10 B13 4 5 13 23 24 33 35 36 37 46 52 57 60 61 63 66 74 81 82 96 111 112 D1 D15 D33 D34 D36 D38 D47 D68 D69 D71",
  "only-forward": "B2 6",
  "within-a-second": "B3 7",
  "no-wrong-patch": "B3 B12 8",
  "rejected-shown": "B4 9",
  "rejected-has-no-effect": "20 D6",
  "right-outcome": "21 27 30 61 62 69 72",
  "refused-alone": "B5 10",
  "no-needless-refusal": "46 69 71 77",
  "declared-only": "71 D23",
  "no-needless-resync": "B8 B11 16 69",
  "keeps-the-epoch": "37 45 69",
  "only-needed-rows": "B11 B14 11",
  "only-readable-rows": "17 24 61 74 D11 D12",
  aggregates: "79",
  pages: "60",
  "real-ids": "75 86 D4 D5",
  "catch-up": "76",
  "hands-over": "34",
  "only-a-hint": "102",
  "place-tells-nothing": "103",
  "death-is-announced": "104",
  "spares-give-way": "105",
  "caught-up-first": "B15 D22",
  convergence: "22 26 41 65 84 D14 D16 D17 D18 D21 D43 D73",
  "says-so": "34 44 D46",
  "majority-goes-on": "41",
  "whole-or-nothing": "3 31",
  "upsert-takes-effect": "3 21",
  "no-lost-update": "D9",
  "untouched-stays": "33",
  "queued-is-sent": "26 57 59 D29",
  "write-rules-hold": "21 D70",
  "conditions-hold": "124",
  "pending-rows": "125",
  "acts-as-the-user": "126",
  "nothing-carries-over": "21",
  "delays-only-itself": "40 D52",
  "bounded-memory": "40 68",
  "only-named-columns": "50 83 D40",
  "named-columns-arrive": "83",
  "keeps-queries": "121",
  "follows-renames": "122",
  "writes-wait": "8 26 85 D55",
  "fresh-ids": "86 D57",
  "held-if-lost": "86 D57",
  "held-only-if-lost": "19 86 D57",
  "held-is-kept": "86 D57",
  "no-made-up-values": "D60",
  "never-holds-up": "D63",
  "awaits-the-standby": "39",
  "session-ends": "95",
  "sends-little": "96",
  "only-admitted": "97",
  "gone-in-time": "98",
  "moves-in-time": "D72",
  "only-readable-cells": "80",
  "only-needed-cells": "80",
  "keeps-secrets": "67",
  "only-good-tokens": "24 51",
  "spares-postgres": "15",
  "no-crash": "B15",
  storage: "59",
  harness: "none: the check doubts its own record",
};

const all = plants
  ? [
      ...Object.keys(PLANTS).map((name) => [
        `${SMALL} --plant ${name} ${PLANT_FAULTS[name] ?? "--faults none"}`,
        undefined,
        PLANTS[name],
      ]),
      ...Object.entries(SCENE_PLANTS).map(([name, [flags, caughtBy, version]]) => [
        `--scene ${flags} --plant ${name}`,
        version,
        caughtBy,
      ]),
    ]
  : [CROWD, ...RUNS];
const runs = all.filter(([flags]) => only.test(flags));
for (const version of new Set(runs.map((run) => run[1] ?? ""))) {
  if (spawnSync(RUN, ["--prepare"], { stdio: "inherit", env: { ...process.env, CHECK_PG: version } }).status !== 0)
    process.exit(2);
}

const dir = mkdtempSync(`${tmpdir()}/promises-`),
  broken = {},
  children = new Set();
chmodSync(dir, 0o755); // for Postgres's own user
let next = 0,
  failed = 0,
  unjudged = 0;
for (const signal of ["SIGINT", "SIGTERM"])
  process.on(signal, () => (children.forEach((child) => child.kill()), process.exit(2)));

async function lane(k, end = runs.length) {
  while (next < end) {
    const i = all.indexOf(runs[next++]),
      [flags, version = "", caughtBy] = all[i],
      out = `${dir}/${i}`,
      args = `${flags} --seed ${seed + i}`,
      log = openSync(`${out}.txt`, "w");
    const child = spawn(RUN, [...args.split(" "), "--port", port + 100 * k, "--out", out], {
      stdio: ["ignore", log, log],
      timeout: HUNG_MS,
      env: { ...process.env, CHECK_PG: version, CHECK_BUILT: "1" },
    });
    children.add(child);
    const status = await new Promise((resolve) => child.on("exit", resolve));
    const figures = status < 2 && status !== null ? JSON.parse(readFileSync(`${out}/result.json`)).figures : undefined,
      names = Object.keys(figures?.broken ?? {});
    const caught = caughtBy?.split(" ").some((name) => names.includes(name));
    const good = figures && (plants ? caught && !names.includes("no-crash") : names.length === 0); // no plant ends a process
    for (const name of names) (broken[name] ??= []).push(seed + i);
    if (good) rmSync(out, { recursive: true });
    else if (figures) failed++;
    else unjudged++;
    const said = !figures
      ? "COULD NOT RUN"
      : plants
        ? `${good ? "caught" : caught ? "CRASHED" : "NOT CAUGHT"} (${names.join(", ")})`
        : good
          ? "held"
          : `BROKEN ${names.join(", ")}`;
    console.log(
      `${said}: ${figures ? `${figures.states} states, ${figures.faults} faults; ` : ""}${version && `CHECK_PG=${version} `}run ${args}${good ? "" : `; see ${out}.txt`}`,
    );
  }
}

lane(0, runs[0] === CROWD ? 1 : 0)
  .then(() => Promise.all(Array.from({ length: jobs }, (_, k) => lane(k))))
  .then(() => {
    if (!plants && runs.length === all.length)
      for (const name in COVERS)
        console.log(
          `${(broken[name] ? "BROKEN" : "held").padEnd(8)}${name.padEnd(24)}promises ${COVERS[name]}${broken[name] ? `; seeds ${broken[name].join(", ")}` : ""}`,
        );
    console.log(
      `${runs.length - failed - unjudged} of ${runs.length} runs ${plants ? "caught their bug" : "held"}${unjudged ? `, and ${unjudged} could not run` : ""}`,
    );
    if (!failed && !unjudged) rmSync(dir, { recursive: true });
    process.exit(failed ? 1 : unjudged ? 2 : 0);
  });
