# The client in Hermes

## The problem

The manual offered React Native, but the client had only run in V8 with some globals taken away. That says nothing of another engine, or of React Native's Babel preset.

## The design

npm's only Hermes that runs scripts on a desktop is 0.12, from React Native 0.70. Later packages have just the compiler. It has no timers that wait, no network and no disk, but it has an interactive prompt.
So a test drives that prompt, and lends it sockets, timers and SQLite (`packages/testing/hermes.ts`). Hermes is then one more platform of the storage suite, against a real node, and it also runs the corpus of queries.

An old engine errs on the safe side, since it lacks more than a phone does. The test adds only `at`, and the globals that React Native 0.74 has.

## What it found

| | |
|---|---|
| `Number(bigint)` is wrong from 2^63 on in this Hermes: 2^64 − 2 gives −2. | The client took a decimal's sign that way, so an average and a rounding were off by one in the last digit. It now reads the sign from the text. |
| `toReversed` is missing. | Every query was refused. Later engines have it, but we could not tell from which release on, so the client does without. |
| The preset turns `{...row}` into `Object.assign`, which drops a field called `__proto__`. | Not mended: every spread in the client and in the app would have to go. The manual says so, and the test leaves that one query out. |

This build has no `Intl`, so the corpus's queries with a time zone do not run in it.

The Expo example installs 500 MB and takes minutes, so its test runs only on request. It compiles the app to bytecode for Android and iOS, and drives it in a browser. Nothing has run on a phone.
