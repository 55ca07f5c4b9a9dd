package tail_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestMain(m *testing.M) {
	if url := os.Getenv(holdSlotAt); url != "" {
		fmt.Fprintln(os.Stderr, holdSlot(url))
		os.Exit(1)
	}
	pgtest.Main(m)
}
