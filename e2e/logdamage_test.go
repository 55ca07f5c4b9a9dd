package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// One bit of the embedded log changes while the process is stopped. A record in JetStream's file is its
// length (4 bytes), its sequence (8), its time (8), its subject's length (2), and then the subject.
func TestOneWrongBitInTheLogDoesNotStopAStart(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]int{"control: in a record's subject": 24, "in a record's sequence": 9} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{})
			n := w.Nodes[0]
			w.untilConfirmed()
			n.Interrupt()
			paths, _ := filepath.Glob(filepath.Join(n.Data, "log/jetstream/*/streams/LEVADA/msgs/*.blk"))
			if len(paths) != 1 {
				t.Fatalf("the log's files are %v", paths)
			}
			data, err := os.ReadFile(paths[0])
			w.must(err)
			middle := len(data) / 2
			data[middle+bytes.Index(data[middle:], []byte("levada.stored."))-22+offset] ^= 0x10
			w.must(os.WriteFile(paths[0], data, 0o600))

			w.must(n.Start())
			began, mib := time.Now(), 0
			for n.Running() && time.Since(began) < 75*time.Second && mib < 1500 {
				if ready, err := answersReadySoon(n); err == nil && ready {
					t.Logf("ready after %v", time.Since(began).Round(time.Millisecond))
					return
				}
				text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
				if match := regexp.MustCompile(`VmRSS:\s*(\d+)`).FindSubmatch(text); match != nil {
					fmt.Sscan(string(match[1]), &mib)
					mib >>= 10
				}
			}
			if pid := n.PID(); pid != 0 {
				_ = syscall.Kill(pid, syscall.SIGQUIT)
				<-n.Exited()
			}
			t.Errorf("after %v the process is not ready, and has %d MiB; it is in %q", time.Since(began).Round(time.Second), mib,
				regexp.MustCompile(`server\.\(\*(?:msgBlock|fileStore)\)\.\w+`).FindAllString(n.Output(), 3))
		})
	}
}

func answersReadySoon(n *devcluster.Process) (bool, error) {
	time.Sleep(200 * time.Millisecond)
	response, err := (&http.Client{Timeout: time.Second}).Get("http://" + n.Addr + "/ready")
	if err != nil {
		return false, err
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK, nil
}
