package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster/clustertest"
)

// These faults take long, but mostly wait. So their loads are light, and they run beside the others.

const light = "--workload " + odd + " --clients 25 --commits 20 --full-clients 6 --states 50 --seconds 1"

// Where no tmpfs can be mounted, the lab must say so, and so does `make test` at its end.
func TestOddWorkloadThroughFullDisks(t *testing.T) {
	probe := exec.Command("unshare", "--map-current-user", "--mount", "true")
	if os.Geteuid() == 0 {
		probe = exec.Command("unshare", "--mount", "true")
	}
	if probe.Run() != nil {
		output, err := lab(t, "run --fault full-disk "+light+" --levada "+clustertest.Binary(t)).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "unshare") {
			t.Errorf("got %v:\n%s", err, output)
		}
		return
	}
	if r := short(t, light+" --nodes 1 --fault full-disk"); len(r.Failure.Windows) != 2 {
		t.Error("want the disks of a node and of a log server to have been full")
	}
}

// The grace period is a second, so drops fall due all through the fault.
func TestOddWorkloadThroughAnOverload(t *testing.T) {
	short(t, light+" --nodes 2 --fault overload")
}

func TestOddWorkloadWithANodeCutOffFromTheLogAndFromPostgres(t *testing.T) {
	if r := short(t, light+" --nodes 2 --fault cut-from-log,cut-from-postgres"); len(r.Failure.Windows) != 2 {
		t.Error("want both cuts")
	}
}

func TestOddWorkloadThroughMixedFaults(t *testing.T) {
	if r := short(t, light+" --fault mixed"); len(r.Failure.Windows) < 3 {
		t.Error("want an injury from each of three sequences")
	}
}

func TestOddWorkloadBesideSlowClients(t *testing.T) {
	if r := short(t, light+" --nodes 1 --fault slow-clients"); r.Misses != 0 {
		t.Error("want no miss")
	}
}

// Where no network namespace can be made, the lab must say so.
func TestOddWorkloadOverANarrowLink(t *testing.T) {
	const flags = light + " --nodes 1 --tls --link-packets 500"
	probe := exec.Command("unshare", "--map-current-user", "--keep-caps", "--net", "tc", "qdisc")
	if probe.Run() != nil {
		output, err := lab(t, "run "+flags+" --levada "+clustertest.Binary(t)).CombinedOutput()
		if err == nil || !strings.Contains(string(output), "unshare") && !strings.Contains(string(output), "iproute2") {
			t.Errorf("got %v:\n%s", err, output)
		}
		return
	}
	if r := short(t, flags); r.LinkPackets != 500 || r.Misses != 0 {
		t.Errorf("want a link, and no miss; got %d packets a second, and %d misses", r.LinkPackets, r.Misses)
	}
}
