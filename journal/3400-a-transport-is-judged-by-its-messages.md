# A transport is judged by its messages

## The problem

The client left sockets only when *trial* sockets failed ([2800](2800-a-socket-made-of-requests.md)). A trial is one frame from the node, so any proxy that breaks a socket later or otherwise kept the client out for good.
A tester showed one, which holds bytes until the close. A worse one drops what the client sends. The hello travels in the upgrade, so that client is online, gets every patch, and never saves a write.

## Options

| option | verdict |
|---|---|
| A longer trial, with an echo and a large frame | Whatever it tries, a proxy can break the next step. Trials stay only as the quick way to see that sockets are refused. |
| Leave when a write has had no outcome for some time | Every writer would leave sockets while Postgres or the backend is down. |
| Have every heartbeat count the bytes that the node has read | No heartbeat is sent between patches, and each would get longer. |
| Judge the real sockets, and have the node confirm what it reads when asked | Chosen. |

## The design

A socket is **proven** by a frame that comes a second after its first patch, while nothing that the client sent is in doubt. Two in a row that end unproven, with no word from their node, send the client to HTTP.
As before, that takes a node which says by HTTP that it is calm, so a crowd or a slow node sends nobody there.

The way up needs a receipt. The client already got long frames in parts, and now sends them so too. The node confirms each, and an `ask` is the question "have you had all before this?".
The client asks only if it still waits for something after a beat, so a write that is saved promptly costs nothing.

The question may be far behind in a slow link, or behind writes that wait for a lock. So the node repeats its last receipt in each beat in which it has read a byte, or has chosen not to read.
The answer may be behind a long frame, so each part of that restarts the client's wait.

The same parts let a fresh token pass a long write, which needs a window: without one, the whole write is in the kernel's buffers at once. The window grows by a part with each receipt, until receipts take 250 ms longer than the quickest.

The client goes back only by a hand-over that has succeeded on the new socket, and after real sockets have failed it first waits for a minute.

## What it takes

From the first dial until a load, 101 writes and a later commit are done, on three busy cores:

| the proxy | seconds |
|---|--:|
| cuts a socket, either way | 2 |
| holds what the node sends, or passes it in blocks | 6 to 15 |
| does that to what the client sends | 10 to 16 |

## What remains

- A client whose small frames are over 10 s behind in a proxy's buffer cannot tell that from a lost question, and moves to HTTP.
- The Go client, and so Dart and Kotlin, has only sockets. It used to stay on one that lost its messages, with its writes pending until the token expired. It now asks too, and tries another after 20 s without a receipt, as does a TypeScript client without `fetch`. Neither can ask whether the node is calm, so they wait twice as long.
