package devcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestProcessGetsItsCPUsAndEnvironment(t *testing.T) {
	var ours unix.CPUSet
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		t.Fatal(err)
	}
	cpu := 0
	for !ours.IsSet(cpu) {
		cpu++
	}
	t.Chdir(t.TempDir())
	if err := os.WriteFile("tailer", []byte("echo $WORD; grep Cpus_allowed_list /proc/self/status"), 0o600); err != nil {
		t.Fatal(err)
	}
	p := &Process{
		Role: Tailer, binary: "sh", LogFile: filepath.Join(t.TempDir(), "log"), CPUs: []int{cpu}, Env: []string{"WORD=hi"},
	}
	for range 2 {
		if err := p.Start(); err != nil {
			t.Fatal(err)
		}
		<-p.Exited()
	}
	if want := strings.Repeat(fmt.Sprintf("hi\nCpus_allowed_list:\t%d\n", cpu), 2); p.Output() != want || p.PID() != 0 {
		t.Errorf("process %d printed %q, want %q", p.PID(), p.Output(), want)
	}
}
