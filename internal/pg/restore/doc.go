// Package restore owns the two steps that an operator takes around a restore: Pause, and Ending.End for levada resume.
//
// It promises that either may be killed anywhere and run again, and that no write is let in before the seal is renewed.
// Its state is the seal's, in Postgres, under a lock that lets one step run at a time.
package restore
