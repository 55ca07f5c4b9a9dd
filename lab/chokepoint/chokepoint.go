// Package chokepoint gives each node on this machine a link to its clients that carries only so many packets a second,
// as a virtual machine's does. It needs Linux, and the programs unshare, ip and tc.
//
// The whole run moves into a network namespace of its own, so the machine's network is never touched and nothing is left
// to clean up. There, what a node sends from its clients' port is taken off the loopback device, and put through a queue
// on a pair of virtual devices. The node's kernel takes each packet for sent, so it learns of a loss only as it would on a
// real network. One goroutine calls Isolate, and later Limit.
package chokepoint

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

const (
	isolated = "LEVADA_LAB_OWN_NETWORK" // is set in the environment of a program that Isolate has started again

	queuePackets = 700
	burstPackets = 32 // pass at once after a pause, so that the kernel's timers need not be exact
	// tc limits bytes, so every packet is charged as one of this size, which is above the devices' largest.
	chargedBytes = 65535
	// Each device that receives has the loopback device's address, to which the packets were sent.
	device = "address 02:00:00:00:00:01 mtu 60000"

	sources = "198.18" // the start of the addresses that RFC 2544 sets aside for benchmarks
)

// Source returns the address from which a load process is to dial. A node takes a loopback address to mean that there is
// no link, and would not pace what it sends.
func Source(process int) string {
	return fmt.Sprintf("%s.%d.%d", sources, (process+1)/256, (process+1)%256)
}

// Isolate starts the whole program again in a network namespace of its own, so nothing may have been begun before it.
// In that program it readies the loopback device, and returns.
func Isolate() error {
	if os.Getenv(isolated) != "" {
		const settings = "/proc/sys/net/ipv4/conf/all/" // these let a virtual device receive loopback's packets
		return errors.Join(
			configure(context.Background(), "ip link set dev lo up "+device, "ip address add "+sources+".0.0/16 dev lo",
				"tc qdisc add dev lo clsact"),
			os.WriteFile(settings+"route_localnet", []byte("1"), 0), os.WriteFile(settings+"accept_local", []byte("1"), 0))
	}
	unshare, err := exec.LookPath("unshare")
	program, programErr := os.Executable()
	if err = errors.Join(err, programErr); err == nil {
		args := []string{unshare, "--net"}
		if os.Geteuid() != 0 {
			args = append(args, "--map-current-user", "--keep-caps")
		}
		err = syscall.Exec(unshare, append(append(args, program), os.Args[1:]...), append(os.Environ(), isolated+"=1"))
	}
	return fmt.Errorf("--link-packets needs Linux's unshare: %w", err)
}

// Limit gives each of these addresses a link of its own for what is sent from it.
func Limit(ctx context.Context, addrs []string, packetsPerS int) error {
	if os.Getenv(isolated) == "" {
		return errors.New("links are limited only in the lab's own network namespace")
	}
	for _, addr := range addrs {
		_, port, err := net.SplitHostPort(addr)
		if err != nil {
			return err
		}
		out, in := "out"+port, "in"+port
		err = configure(ctx,
			fmt.Sprintf("ip link add name %s up mtu 60000 type veth peer name %s %s", out, in, device),
			fmt.Sprintf("ip link set dev %s up", in),
			fmt.Sprintf("tc qdisc add dev %s root handle 1: tbf rate %dbps burst %d mpu %d limit 1",
				out, int64(packetsPerS)*chargedBytes, burstPackets*chargedBytes, chargedBytes),
			fmt.Sprintf("tc qdisc add dev %s parent 1:1 pfifo limit %d", out, queuePackets),
			fmt.Sprintf("tc filter add dev lo egress protocol ip u32 match ip sport %s 0xffff "+
				"action mirred egress redirect dev %s", port, out))
		if err != nil {
			return err
		}
	}
	return nil
}

func configure(ctx context.Context, commands ...string) error {
	for _, command := range commands {
		words := strings.Fields(command)
		if said, err := exec.CommandContext(ctx, words[0], words[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("--link-packets needs iproute2 on the PATH: %s: %w: %s", command, err, said)
		}
	}
	return nil
}
