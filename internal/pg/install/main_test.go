package install_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }
