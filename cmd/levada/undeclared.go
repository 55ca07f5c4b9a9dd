package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/query/declare"
)

// reportUndeclared follows a node's log file until the context ends, and prints each undeclared query that the node serves.
func reportUndeclared(ctx context.Context, logFile string) {
	file, err := os.Open(logFile)
	if err != nil {
		fmt.Println("Undeclared queries will not be reported:", err)
		return
	}
	defer file.Close()
	lines, line := bufio.NewReader(file), ""
	for poll := time.Tick(200 * time.Millisecond); ; {
		more, err := lines.ReadString('\n')
		if line += more; err == nil {
			if query, found := undeclaredIn(line); found {
				fmt.Printf("Not declared, so levada serve would refuse it: %s\n", query)
			}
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

func undeclaredIn(line string) (query string, found bool) {
	_, quoted, found := strings.Cut(line, strconv.Quote(declare.ServedMessage)+" query=")
	query, err := strconv.Unquote(strings.TrimSpace(quoted))
	return strings.Join(strings.Fields(query), " "), found && err == nil
}
