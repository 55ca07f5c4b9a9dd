# O20. An upgrade from version 22 of the installed SQL stopped all sync

This is the same bug as [G20](G20-G21-upgrades-from-133ab6a7.md), which tells the cause, the fix, the test and the cost.

**How it showed.** After an upgrade from 133ab6a7, no node became ready: `column "began" does not exist`. From d1adc2d the upgrade worked.

**Found by.** A tester of the fixes of K13, U40, O9 and O13, apart from the tester who found G20.
