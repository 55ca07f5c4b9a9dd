//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/jackc/pgx/v5"
)

// stack is one Postgres, and the processes of Levada around it.
type stack struct {
	dir       string
	db        *pgx.Conn
	config    object
	processes []*process
}

type process struct {
	*exec.Cmd
	name string
	port int // for clients; the next is its admin port
}

func (s *stack) close() {
	for _, p := range slices.Backward(s.processes) {
		p.stop()
		if log, err := os.ReadFile(s.dir + "/" + p.name + ".log"); err == nil && *profiles != "" {
			save(p.name+".log", log)
		}
	}
	os.RemoveAll(s.dir)
}

func save(name string, data []byte) {
	check(os.MkdirAll(*profiles, 0o755))
	check(os.WriteFile(filepath.Join(*profiles, name), data, 0o644))
}

func pinned(cpus string, args ...string) *exec.Cmd {
	if cpus != "" {
		args = append([]string{"taskset", "-c", cpus}, args...)
	}
	return exec.Command(args[0], args[1:]...)
}

func (s *stack) start(name, cpus string, args ...string) *process {
	p := &process{Cmd: pinned(cpus, args...), name: name}
	log := must(os.OpenFile(s.dir+"/"+name+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
	defer log.Close()
	p.Stdout, p.Stderr, p.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGINT}
	p.Env = append(os.Environ(), "LEVADA_CLUSTER_SECRET=c"+secret, "LEVADA_ADMIN_TOKEN=a"+secret, "LEVADA_ALL_COLUMNS=true")
	check(p.Start())
	s.processes = append(s.processes, p)
	return p
}

func (p *process) stop() {
	if p.ProcessState == nil {
		p.Process.Signal(syscall.SIGINT)
		p.Wait()
	}
}

// levada starts a node or a tailer, on the ports from an offset.
func (s *stack) levada(command, name string, offset int, more ...string) *process {
	check(os.WriteFile(s.dir+"/levada.json", must(json.Marshal(s.config)), 0o644))
	args := []string{"bin/levada", command, "--config", s.dir + "/levada.json", "--upstream", pgURL(0), "--admin", addr(offset + 1)}
	if command == "serve" {
		args = append(args, "--data", s.dir+"/"+name, "--listen", addr(offset))
	}
	p := s.start(name, *levadaCPUs, append(args, more...)...)
	p.port = offset
	return p
}

func (s *stack) logServer() *process {
	return s.start("log", *levadaCPUs, "bin/levada", "log", "--name", "a", "--data", s.dir+"/log", "--listen", addr(2))
}

func (s *stack) tailer() *process {
	return s.levada("tailer", "tailer", 4, "--log", "nats://"+addr(2))
}

// clusterNode starts a node that leaves the log and the slot to other processes.
func (s *stack) clusterNode(name string, offset int) *process {
	return s.levada("serve", name, offset, "--log", "nats://"+addr(2), "--no-tailer", "--no-balance")
}

func (p *process) awaitReady() *process {
	until(func() bool { return get(p.port, "/ready") != nil })
	return p
}

// get returns nil unless the answer is 200.
func get(offset int, path string) []byte {
	request := must(http.NewRequest("GET", "http://"+addr(offset)+path, nil))
	request.Header.Set("Authorization", "Bearer a"+secret)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil
	}
	return body
}

// profile takes a CPU profile in the background.
func (p *process) profile(label string, seconds int) {
	if *profiles != "" {
		go func() {
			save(label+"-"+p.name+".pprof", get(p.port+1, fmt.Sprint("/debug/pprof/profile?seconds=", seconds)))
		}()
	}
}

func addr(offset int) string { return fmt.Sprint("127.0.0.1:", *basePort+offset) }
func pgURL(offset int) string {
	return "postgres://postgres@" + addr(offset) + "/postgres?sslmode=disable"
}
func connect() *pgx.Conn { return must(pgx.Connect(ctx, pgURL(0))) }

func (s *stack) sql(text string) { must(s.db.Exec(ctx, text)) }

func scalar[T any](s *stack, query string) (value T) {
	check(s.db.QueryRow(ctx, query).Scan(&value))
	return value
}
