//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"
)

// numberAfter returns the first number after a label in a text, or 0.
func numberAfter(text []byte, label string) (n float64) {
	_, rest, _ := strings.Cut(string(text), label)
	fmt.Sscanf(strings.TrimLeft(rest, "\": =\t"), "%g", &n)
	return n
}

func (p *process) proc(file, label string) float64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", p.Process.Pid, file))
	return numberAfter(text, label)
}

func procStat(pid, field int) float64 {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 0
	}
	return must(strconv.ParseFloat(strings.Fields(string(text))[field-1], 64))
}

func cpuOf(pid int) float64         { return (procStat(pid, 14) + procStat(pid, 15)) / 100 }
func (p *process) cpu() float64     { return cpuOf(p.Process.Pid) }
func (p *process) anonMiB() float64 { return p.proc("status", "RssAnon") / 1024 }

// meter watches some processes. The function that it returns ends that, and says what each has used.
func meter(processes ...*process) func() string {
	type use struct{ cpu, written, peak float64 }
	uses, began := make([]use, len(processes)), time.Now()
	for i, p := range processes {
		uses[i] = use{cpu: p.cpu(), written: p.proc("io", "\nwrite_bytes")}
	}
	stop := repeat(50*time.Millisecond, func() {
		for i, p := range processes {
			uses[i].peak = max(uses[i].peak, p.anonMiB())
		}
	})
	return func() (text string) {
		stop()
		for i, p := range processes {
			text += fmt.Sprintf(" [%s %.2f cores, peak %.0f MiB, wrote %.0f MB]", p.name,
				(p.cpu()-uses[i].cpu)/time.Since(began).Seconds(), uses[i].peak, (p.proc("io", "\nwrite_bytes")-uses[i].written)/1e6)
		}
		return text
	}
}

func repeat(gap time.Duration, do func()) (stop func()) {
	done, ended, ticker := make(chan struct{}), make(chan struct{}), time.NewTicker(gap)
	go func() {
		defer close(ended)
		for {
			do()
			select {
			case <-done:
				return
			case <-ticker.C:
			}
		}
	}()
	return func() { close(done); <-ended }
}

func folderBytes(dir string) (total float64) {
	filepath.Walk(dir, func(_ string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			total += float64(info.Size())
		}
		return nil
	})
	return total
}

// parallel returns how many seconds n calls took together.
func parallel(n int, do func(i int)) float64 {
	var group sync.WaitGroup
	began := time.Now()
	for i := range n {
		group.Go(func() { do(i) })
	}
	group.Wait()
	return time.Since(began).Seconds()
}

func timed(do func()) float64 {
	began := time.Now()
	do()
	return time.Since(began).Seconds()
}

func until(done func() bool) {
	for deadline := time.Now().Add(5 * time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			panic("waited for five minutes")
		}
	}
}
