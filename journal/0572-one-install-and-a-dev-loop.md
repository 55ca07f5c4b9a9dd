# 572. One install, and a loop for development

**The problem.** Somebody who built a film rental app on Levada judged it good enough to pilot, but not to adopt. There was nothing to install without Go. The configuration
was written by hand, and editing it did nothing until `levada apply`, with no word of that. The guide took eleven shell commands to reach a live list, not counting those that make the app.
It now takes three: `npm install`, `levada init` and `levada dev`. The options below were weighed on paper, and only the chosen ones were built.

## How the binary arrives

| option | verdict |
|---|---|
| One npm package with all four binaries | 60 MB for every user, to run 15 MB. |
| A script that downloads the binary at install time | It needs a second host, and package managers increasingly refuse to run such scripts. |
| One package for each platform, as optional dependencies of `levada` | **Chosen,** as esbuild does. Nothing runs at install time, and the lock file covers the binary. |

The image is made with go-containerregistry from the binary and Mozilla's root certificates. It has no base image, so building it needs neither Docker nor a network.

## Where a developer's first token comes from

A list cannot go live without a JWT, and a new app has no sign-in yet.

| option | verdict |
|---|---|
| A well-known secret, as the demo has | The demo's rows are made up, but a developer's may be real. Any site that they visit may open a WebSocket to loopback, and could sign its own token. |
| A node that accepts unsigned tokens in development | That puts a way around authentication into the code that runs in production. |
| `levada token` into `.env.local`, as the guide did | One more command, one user, and it expires the next day. |
| `levada dev` signs tokens over HTTP, with a random secret, for pages on localhost only | **Chosen.** The app's code has the shape that it will have in production, so only a URL changes later. |

## What is left in the database

A slot that nobody reads keeps WAL, and most people who try a tool do not come back to uninstall it. So `levada dev` drops its slot when it stops, and each start copies the
tables again. `--keep-slot` is for databases where that is slow. Clients lose nothing, since a replica resumes by comparing rows.

Under `npx`, one Ctrl-C reaches the binary from the terminal and again from each process above it. A second signal used to mean "exit at once", which would have skipped
dropping the slot. Signals within half a second of the first now count as the same one.

## Wrong guesses

- We expected a registry with only our packages to be enough for `npm install --registry`. npm asks it for React too, as a peer dependency, even when React is installed.
  So the scope `@levada` is pointed at that registry instead.
- The tutorial's first query left "my todos" to the read rule. Its test then showed a row that had just been handed to another user staying on screen until the write was saved,
  because clients do not evaluate rules. A query must itself say what the screen should show.
