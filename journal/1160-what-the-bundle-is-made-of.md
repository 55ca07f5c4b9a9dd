# What the bundle is made of

The TypeScript client with its React bindings may take 52,000 bytes, minified by esbuild and gzipped. It took 51,943, and several features needed room. The aim was to save 4,000. **About 1,800 could be found.**

## What the bytes are

Each line is what the gzipped bundle would lose without that part.

| part | bytes |
|---|---|
| the table of text order | 4,360 |
| every name of a property of ours, also the public ones | 2,150 |
| every message | 2,020 |
| esbuild's way of naming variables, against terser's | 2,400 |

The rest is logic, in 68 files of which none is over 5%. The first guess was that names and messages held 4,000 spare bytes. They hold that much in all: gzip has already made each repeat of a name cheap.

## What was tried

| change | saved | kept |
|---|---|---|
| Short names for 190 properties that never leave the package, arrow functions for declarations, and inlined numbers | 1,060 | yes |
| Twenty more names, and one reader for an array's header | 80 | yes |
| The table's digits written in the characters that are commonest in a script, since both share gzip's codes | 200 | yes |
| Names of our own for `Object.entries`, `undefined` and their like, and commoner letters in short names | about 300 | yes |
| One message for eight checks of a query whose reason the app hears from the node, and one `attempt` for five `try`s | not measured alone; about 150 | yes |
| An arithmetic coder for the table | The model gave 3,470 bytes against gzip's 3,880. But 3,200 random bytes cost 4,020 as base64 inside a script, so nothing is left to pay for a decoder. | no |
| Another order of imports | 124, and 800 with a free order of modules that imports cannot give | no |
| Inlining functions that have one caller | -860: esbuild names a variable by its depth, so deeper code compresses worse | no |
| `==` for `===` | 120 | no: it is not the same |
| Sending the table from the node, or importing it only for schemas that sort text | not built | no: users would still download it, and a stored replica would lack it |

## What it costs

`packages/client/build.mjs` now writes the JavaScript, with source maps, and takes 3 s. Renaming is by a list, so that a new stored field is safe unless somebody reuses a listed name. A test compares the list with the public types, the stored records and the protocol.

The first build broke two things that tests of the sources cannot see. The inspector printed a renamed key, and one function that uses `this` had become an arrow function. So nine files of the client's tests were also run once against the built package. The frameworks' tests always use it.
