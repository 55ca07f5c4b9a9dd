# O110. Changing the secret of tokens stops open clients

**How it showed.** `auth.secret` was changed by a rolling restart. All nine clients were `stopped` a minute later. And `levada status` called two nodes with different secrets well.

**Found by.** A tester of the operator's tools.

**Cause.** A node takes one secret, and the protocol has a client stop at `unauthorized`. The digest that the status compares was of the file's text, which only names the variable.

**Mended.** The digest now covers both secrets, as `TestTheDigestCoversSecretsFromTheEnvironment` shows. During the upgrade, old nodes and new ones differ in it.

Clients now keep trying with fresh tokens, and a node takes `auth.other_secrets`: see [970](../0970-no-refusal-is-final.md) and `packages/client/test/refused-token.test.ts`.
