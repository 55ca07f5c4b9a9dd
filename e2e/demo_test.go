package e2e

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster/clustertest"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// command is levada running in the background.
type command struct {
	*testing.T
	cmd   *exec.Cmd
	lines *bufio.Scanner
}

func run(t *testing.T, args ...string) *command { return runWith(t, nil, args...) }

func runWith(t *testing.T, env []string, args ...string) *command {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, clustertest.Binary(t), args...)
	cmd.Env = append(os.Environ(), env...)
	return background(t, cmd)
}

func background(t *testing.T, cmd *exec.Cmd) *command {
	output, err := cmd.StdoutPipe()
	cmd.Stderr = cmd.Stdout
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = cmd.Process.Signal(os.Interrupt)
		_ = cmd.Wait()
	})
	lines := bufio.NewScanner(output)
	lines.Buffer(nil, 1<<20)
	return &command{t, cmd, lines}
}

// readUntil returns the output up to a line with these words.
func (c *command) readUntil(words string) (text string) {
	c.Helper()
	for c.lines.Scan() {
		text += c.lines.Text() + "\n"
		if strings.Contains(c.lines.Text(), words) {
			return text
		}
	}
	c.Fatalf("%v ended without %q:\n%s", c.cmd.Args, words, text)
	return ""
}

func find(text, pattern string) (all []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		all = append(all, match[1])
	}
	return all
}

func TestDemoWatchAndToken(t *testing.T) {
	t.Parallel()
	env := []string{"LEVADA_PORT=0", "LEVADA_LOG=nats://127.0.0.1:1"} // the one is dev's own, the other not for its node
	dev := runWith(t, env, "demo", "--scale", "0.001")
	greeting := dev.readUntil("Ctrl-C")
	addr, url := find(greeting, `ws://(127\S+)/sync`)[0], find(greeting, `postgres +(\S+)`)[0]

	header := run(t, "watch", "--addrs", addr, `{"from": "project", "where": ["id", "=", {"param": "id"}]}`, "id=1")
	header.readUntil("headline")
	pgtest.Exec(t, url, "UPDATE project SET headline = 'Hello' WHERE id = 1")
	header.readUntil("Hello")

	recent := run(t, "watch", "--addrs", addr, "--json", "recent", "project=2")
	if first, second := recent.readUntil("title"), recent.readUntil("title"); first == second {
		t.Error("the demo's traffic changed nothing")
	}
	token := strings.TrimSpace(run(t, "token", "--user", "17").readUntil("."))
	run(t, "watch", "--addrs", addr, "--token", token, "--once", "me").readUntil("rows: 1 ")
	run(t, "watch", "--addrs", addr, "--token", token+"x", "me").readUntil("levada: unauthorized")
	run(t, "watch", "--addrs", addr, `{"from": "nothing"}`).readUntil("levada: bad_query")

	run(t, "watch", "--addrs", addr, "--once", `{"from": "label", "limit": 1}`).readUntil("rows: 1 ")
	said := dev.readUntil(`"label"`)
	if strings.Count(said, "Not declared") != 1 {
		t.Errorf("want just one query named as undeclared, got:\n%s", said)
	}
}

func TestDemoClusterLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			temp, err := os.MkdirTemp("", "levada-e2e-")
			if err != nil || os.Chmod(temp, 0o755) != nil {
				t.Fatal(err)
			}
			defer os.RemoveAll(temp)
			dev := runWith(t, []string{"TMPDIR=" + temp}, "demo", "--port", "0", "--scale", "0.001", "--nodes", "2")
			greeting := dev.readUntil("Ctrl-C")
			for _, addr := range find(greeting, `ws://(127\S+)/sync`) {
				run(t, "watch", "--addrs", addr, "--once", "me").readUntil("rows: 1 ")
			}
			pids := find(greeting, `pid (\d+)`)
			if len(pids) != 7 {
				t.Fatalf("want two databases, three log servers and two nodes:\n%s", greeting)
			}

			w := &world{T: t}
			w.must(dev.cmd.Process.Signal(signal))
			if err := dev.cmd.Wait(); signal == syscall.SIGINT {
				w.must(err)
				if left, _ := os.ReadDir(temp); len(left) > 0 {
					t.Errorf("it left %v", left)
				}
			}
			for _, pid := range pids {
				w.until("process "+pid+" has ended", func() bool { return ended(pid) })
			}
		})
	}
}

// ended counts an orphan as ended even if nobody has collected its exit status.
func ended(pid string) bool {
	number, _ := strconv.Atoi(pid)
	stat, _ := os.ReadFile("/proc/" + pid + "/stat")
	return syscall.Kill(number, 0) != nil || strings.Contains(string(stat), ") Z ")
}
