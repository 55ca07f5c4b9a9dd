// One hello with 300 wide queries, from the check's hostile user. It shows the bug by chance, on a machine with many cores.
process.argv.push("--faults", "wide-hello");
await import("../blackbox/scenes/hostile.mjs");
