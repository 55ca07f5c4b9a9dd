# O110. Changing the secret of tokens stops open clients

**How it showed.** `auth.secret` was changed by a rolling restart. All nine clients were `stopped` a minute later. And `levada status` called two nodes with different secrets well.

**Found by.** A tester of the operator's tools.

**Cause.** A node takes one secret, and the protocol has a client stop at `unauthorized`. The digest that the status compares was of the file's text, which only names the variable.

**Mended.** The digest now covers both secrets, as `TestTheDigestCoversSecretsFromTheEnvironment` shows. During the upgrade, old nodes and new ones differ in it.

**Still open.** Nothing was built for the clients. One more try with a fresh token is not enough, since the backend and the nodes disagree for as long as the restart takes. Either a node must take two secrets, or both clients must try for ever, which changes what `stopped` means to apps. The guide says what an app can do. `packages/client/test/o110.known.ts` is expected to fail.
