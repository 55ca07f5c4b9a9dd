package row

import (
	"strings"
	"testing"
)

// Whoever may write one row of a sum must not be able to make all of its other rows costly.
func TestOneLongNumericDoesNotAddToTheCostOfTheOthersInASum(t *testing.T) {
	fraction := strings.Repeat("0", 16380) + "1"
	var plain, poisoned Sum
	poisoned.Add(Numeric, Cell("0.00"+fraction), 1)
	allocations := func(s *Sum) float64 {
		return testing.AllocsPerRun(99, func() { s.Add(Numeric, Cell("1.25"), 1) })
	}
	if with, without := allocations(&poisoned), allocations(&plain); with > without {
		t.Errorf("adding a short value takes %v allocations beside a long one, and otherwise %v", with, without)
	}
	if got := string(poisoned.Numeric()); got != "125.00"+fraction {
		t.Errorf("the sum is %.20s…, with %d characters", got, len(got))
	}
	if poisoned.Add(Numeric, Cell("0.00"+fraction), -1); poisoned.Digits() != plain.Digits() || string(poisoned.Numeric()) != "125" {
		t.Errorf("without the long value, the sum %.20s keeps %d digits", poisoned.Numeric(), poisoned.Digits())
	}
}
