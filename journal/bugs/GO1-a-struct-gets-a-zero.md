# GO1. A Go struct without `Knows` gets a zero for a value that its row lacks (open)

**Found by.** A review of the fix of NAT7.

**How it showed.** `json.Unmarshal` leaves a zero for a column that is hidden, dropped or left to Postgres, and a program can save that.

**Cause.** JSON cannot tell a struct that a field has no value.

**Fix.** None yet.

**What failed.** We weighed two ways, and built neither. A placeholder on which decoding fails would break every such program at each pending insert. A condition on each zero that is written back would reject deliberate ones, and miss a form that outlasts the insert.

**Tests.** `TestAStructGetsNoZeroForAValueThatTheRowLacks`, which is expected to fail.

**Cost.** None.
