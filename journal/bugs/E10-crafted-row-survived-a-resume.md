# E10. A change that was made to keep a row's hashes was missed by offline clients

**Found by.** The review of b9051ec.

**How it showed.** A user changed "Pay 100 to Bob" to "Pay 900 to Eve", with references that gave both rows the same FNV-1a hash and the same CRC. A client that resumed by content kept the old text.

**Cause.** Neither hash has a key, so whoever writes both versions can search for such a pair in a minute.

**Fix.** Each client draws a salt, and sends it at the end of its content. The fingerprints are then HalfSipHash-2-4 under that key, which JavaScript can compute without 64-bit integers. A salted FNV was rejected: its collisions
hardly depend on the start value. Resending the rows that are newer than the client's version was rejected too, since a content is used exactly where that version means nothing.

**Tests.** `TestAResumeSeesAChangeThatWasMadeToKeepEveryUnkeyedHash`, and the same bytes in `protocol/salt_test.go` and `content.test.ts`.

**Cost.** Eight bytes for each content, and a change of protocol: nodes must be upgraded first. A content without a salt is still accepted. The lab's thin clients send such contents, since they keep no bytes of their rows.
