# 936: A project keeps Levada's packages as files

**Problem.** To use Levada from a checkout, you ran `make registry`, which built four platforms in seven minutes and served them from loopback. The project's lock file then
needed that server. Without the lock file, npm asked the public registry for `levada`, a name that we do not own.

| option | result |
|---|---|
| The registry, with one platform | Faster, but every later `npm ci` still needs the server. Not built. |
| Links to the checkout | A binding would find the checkout's React and not the app's, and no other machine could install the project. Not built. |
| A git dependency | npm installs only a repository's root, and we have seven packages. Every `npm ci` would need Go. Not built. |
| Packed files in the project (chosen) | 48 s on eight cores with empty caches, and 9 s the next time. It adds 29 MB to the project. |

Three details keep npm from the registry, or from stale files:

- Every package is installed, used or not, with its peers made optional. A later `npm install @levada/vue` then keeps the file.
- The project names the binary's package itself. The published `levada` lists four of those, which npm would look up.
- A file's name has a hash of its content, since all commits have one version.

The test points npm at a registry that has nothing, and notes each request. It showed one guess to be wrong: `npm install -D @levada/server` forgets the file when it moves the package
to another section, and asks the registry. The manual no longer has that command. `npx levada` before any `npm ci` asks too. Only owning the names would close these two.

`npx git+URL` runs the same script. npm drops the lock file from what it clones, so the root package builds the TypeScript in its `prepare` script, while it still has its dependencies.

**Cost.** About 190 lines of Go and shell, and 100 of tests.
