package cores

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"
)

var keptGarbage []byte

// With GOGC=off, the runtime never collects. The operator's setting is to hold whether or not GOMAXPROCS is set too.
func TestAnOperatorsGOGCIsObeyed(t *testing.T) {
	if os.Getenv("LEVADA_GOGC_CHILD") == "" {
		for name, more := range map[string]string{"control: with GOMAXPROCS": "GOMAXPROCS=2", "without it": "GOMAXPROCS="} {
			t.Run(name, func(t *testing.T) {
				child := exec.Command(os.Args[0], "-test.run=^TestAnOperatorsGOGCIsObeyed$")
				child.Env = append(os.Environ(), "LEVADA_GOGC_CHILD=1", "GOGC=off", more)
				if text, err := child.CombinedOutput(); err != nil {
					t.Errorf("%s", text)
				}
			})
		}
		return
	}
	if Most() < 2 {
		t.Skip("it takes two cores")
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	SpaceCollections()
	go Govern(ctx)
	for range 300 {
		keptGarbage = make([]byte, 1<<20)
		time.Sleep(5 * time.Millisecond)
	}
	var stats runtime.MemStats
	if runtime.ReadMemStats(&stats); stats.NumGC > 0 {
		t.Errorf("with GOGC=off, there were %d collections for 300 MiB of garbage", stats.NumGC)
	}
}
