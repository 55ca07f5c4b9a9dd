package chokepoint

import (
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/lacking"
)

const asChild = "LEVADA_CHOKEPOINT_TEST"

func TestPacketsPassAtTheRateWhateverTheirSize(t *testing.T) {
	if os.Getenv(asChild) == "" {
		if exec.Command("unshare", "--map-current-user", "--keep-caps", "--net", "tc", "qdisc").Run() != nil {
			lacking.Skip(t, "this machine lacks tc, or allows no network namespace")
		}
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), asChild+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	if err := Isolate(); err != nil {
		t.Fatal(err)
	}
	const packetsPerS, sent = 200, burstPackets + 100
	node, client := listen(t), listen(t)
	if err := Limit(t.Context(), []string{node.LocalAddr().String()}, packetsPerS); err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	for range sent {
		if _, err := node.WriteTo([]byte{1}, client.LocalAddr()); err != nil {
			t.Fatal(err)
		}
	}
	_ = client.SetReadDeadline(began.Add(time.Minute))
	for i := range sent {
		if _, _, err := client.ReadFrom(make([]byte, 1)); err != nil {
			t.Fatalf("packet %d: %v", i, err)
		}
	}
	// A slow machine only makes this longer.
	if took, least := time.Since(began), (sent-burstPackets-1)*time.Second/packetsPerS; took < least {
		t.Errorf("%d packets of one byte passed in %v, and should take %v", sent, took, least)
	}
}

func listen(t *testing.T) net.PacketConn {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}
