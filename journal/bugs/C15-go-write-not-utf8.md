# C15. One Go write that was not UTF-8 stopped the client for good

**Found by.** The review of b9051ec.

**How it showed.** A `json.RawMessage` with a Latin-1 byte was stored and sent. The node closed the socket, also after every restart.

**Cause.** `measure` trusted `json.Marshal`, which passes a `RawMessage` on as it is.

**Fix.** `measure` refuses JSON that is not UTF-8, or that would be nested too deeply inside its message. Such a write that is already stored is
rejected at the next start.

**Test.** `TestJSONForWhichANodeWouldCloseTheSocketIsRefused`.

**Cost.** None that we know of.
