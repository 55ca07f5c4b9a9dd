package localpg_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestKilledParentLeavesNoServerAndNoFolder(t *testing.T) {
	const beParent = "LEVADA_TEST_BE_PARENT"
	if os.Getenv(beParent) != "" {
		server := pgtest.Server(t, localpg.Options{})
		fmt.Println(server.Port(), server.DataDir())
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}
	parent := exec.Command(os.Args[0], "-test.run="+t.Name())
	parent.Env = append(os.Environ(), beParent+"=1")
	output, _ := parent.Output()
	var port, data string
	if _, err := fmt.Sscan(string(output), &port, &data); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for deadline, poll := time.Now().Add(time.Minute), time.Tick(10*time.Millisecond); ; <-poll {
		conn, err := net.Dial("tcp", "127.0.0.1:"+port)
		if err != nil {
			break
		}
		conn.Close()
		if time.Now().After(deadline) {
			t.Fatal("the server still listens")
		}
	}
	pgtest.Server(t, localpg.Options{})
	if _, err := os.Stat(data); err == nil {
		t.Fatalf("%s is still there", data)
	}
}
