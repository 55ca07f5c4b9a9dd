package main

// This file has what levada dev and levada demo share: both run nodes as child processes, beside the app's own server.

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/levada-sync/levada/internal/query/declare"
)

// forgetEnvironment keeps the settings of a real installation, such as its log, from the processes started here.
func forgetEnvironment() {
	for _, entry := range os.Environ() {
		name, _, _ := strings.Cut(entry, "=")
		if strings.HasPrefix(name, "LEVADA_") && name != "LEVADA_PG_BIN" && name != "LEVADA_VERBOSITY" {
			os.Unsetenv(name)
		}
	}
}

func checkFree(addr, flag string) error {
	probe, err := net.Listen("tcp", addr)
	if err != nil {
		return fmt.Errorf("%w: stop what uses it, or choose another --%s", err, flag)
	}
	return probe.Close()
}

// runBeside runs the user's command, with further environment variables, until it or the context ends.
func runBeside(ctx context.Context, command []string, env ...string) error {
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	cmd.Env = append(os.Environ(), env...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = 5 * time.Second
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("%s: %w", command[0], err)
	}
	return nil
}

// reportStall prints why a node that is starting is not ready yet.
func reportStall(message string) {
	fmt.Fprintln(os.Stderr, "The node is not ready yet, and says:", message)
}

// followLog gives each line of a node's log file, from an offset on, to report, until the context ends.
func followLog(ctx context.Context, logFile string, offset int64, report func(line string)) {
	file, err := os.Open(logFile)
	if err == nil {
		defer file.Close()
		_, err = file.Seek(offset, io.SeekStart)
	}
	if err != nil {
		fmt.Println("The node's messages will not be shown:", err)
		return
	}
	lines, line := bufio.NewReader(file), ""
	for poll := time.Tick(200 * time.Millisecond); ; {
		more, err := lines.ReadString('\n')
		if line += more; err == nil {
			report(strings.TrimSpace(line))
			line = ""
			continue
		}
		select {
		case <-ctx.Done():
			return
		case <-poll:
		}
	}
}

// reportUndeclared prints the query of a line that says that an undeclared one was served.
func reportUndeclared(line string) {
	_, quoted, _ := strings.Cut(line, strconv.Quote(declare.ServedMessage)+" query=")
	if query, err := strconv.Unquote(quoted); err == nil {
		fmt.Printf("Not declared, so levada serve would refuse it: %s\n", strings.Join(strings.Fields(query), " "))
	}
}
