# N11-rule. A mutator ignored a new session rule

**Found by.** An independent tester of the known limits.

**How it showed.** A node lagged by 5 s. A mutator that began after `levada apply` was saved for a user whom the new rule bans.

**Cause.** The node supplies the rule, and nothing compared its configuration with the one in force.

**Fix.** A mutator's ticket names the configuration, as a row write's does. `levada.claim` makes the write wait under any other.

**Tests.** `TestAMutatorIsClaimedOnlyUnderTheConfigurationThatItsNodeKnows`.

**Cost.** Mutators wait after an apply until their node has heard of it, and the backend logs that.
