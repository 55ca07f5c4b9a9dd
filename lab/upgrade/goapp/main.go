// Command goapp is the App of ../app.ts on the Go client. It is compiled against each build, so it uses only what the
// earliest has. Its arguments are the app's options and the file of its state. It answers each line of JSON with one.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"sync"
	"time"

	"github.com/levada-sync/levada/client"
)

type app struct {
	URL       []string
	Token     string
	User, Run int

	client       *client.Client
	notes, ticks *client.Query
	count        int
	last         *client.Write

	mu      sync.Mutex // guards the rest, which the client's goroutines use too
	Offline bool
	conns   []net.Conn
	wrong   []string
	updates []int64
	cutOff  error // why the last connection ended
}

type object = map[string]any

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	a := &app{wrong: []string{}, updates: []int64{}}
	must(a, json.Unmarshal([]byte(os.Args[1]), a))
	a.client = must(client.New(client.Options{Addrs: a.URL, Token: client.StaticToken(a.Token), Dial: a.dial,
		Storage: client.File(os.Args[2]), Observer: client.Observer{Settled: a.settled, Disconnected: a.disconnected}}))
	a.notes, a.ticks = must(a.client.Open(`{"from": "note"}`, nil)), must(a.client.Open(`{"from": "tick"}`, nil))
	go a.noteUpdates()

	for calls := json.NewDecoder(os.Stdin); ; {
		var call struct {
			Method  string
			Offline bool
			Behind  int
		}
		if calls.Decode(&call) != nil {
			return
		}
		var answer any
		switch call.Method {
		case "offline":
			a.setOffline(call.Offline)
		case "batch":
			answer = a.batch()
		case "behind":
			answer = a.behind(call.Behind)
		case "look":
			answer = object{"views": object{"notes": a.notes.Result().Rows}}
		case "close":
			answer = a.told()
		}
		fmt.Printf("%s\n", must(json.Marshal(answer)))
		if call.Method == "close" {
			a.client.Close()
			return
		}
	}
}

func (a *app) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.Offline {
		return nil, errors.New("offline")
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err == nil {
		a.conns = append(a.conns, conn)
	}
	return conn, err
}

func (a *app) setOffline(offline bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, conn := range a.conns {
		conn.Close()
	}
	a.Offline, a.conns = offline, nil
}

// batch inserts a row, and updates it.
func (a *app) batch() (made []object) {
	id, parent := a.Run*100_000+a.count, ""
	for _, op := range []func(string, client.Values) client.Op{client.Insert, client.Update} {
		tag := fmt.Sprintf("%d.%d.%d", a.User, a.Run, a.count)
		a.count++
		a.last = must(a.client.Write(op("note", client.Values{"id": id, "owner": a.User, "tag": tag})))
		made, parent = append(made, object{"tag": tag, "queued": true, "parent": parent}), tag
	}
	return made
}

func (a *app) behind(tick int) string {
	missing := a.missing(tick)
	if missing == "" {
		return ""
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return fmt.Sprint(missing, "; the last connection ended with: ", a.cutOff)
}

func (a *app) missing(tick int) string {
	if a.last != nil {
		select {
		case <-a.last.Done():
		default:
			return "a write is pending"
		}
	}
	var rows []struct{ N int }
	must(a, json.Unmarshal(must(json.Marshal(a.ticks.Result().Rows)), &rows))
	if notes := a.notes.Result(); len(rows) == 0 || rows[0].N < tick || notes.State != client.Complete {
		return fmt.Sprintf("it has the ticks %v, not %d; the notes are %v (%v)", rows, tick, notes.State, notes.Reason)
	}
	return ""
}

func (a *app) settled(outcome client.Outcome) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if outcome.Err != nil {
		a.wrong = append(a.wrong, fmt.Sprintf("write %d of user %d failed: %v", outcome.ID, a.User, outcome.Err))
	}
}

func (a *app) disconnected(_ string, reason error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.cutOff = reason
}

func (a *app) noteUpdates() {
	for range a.ticks.Changed() {
		a.mu.Lock()
		a.updates = append(a.updates, time.Now().UnixMilli())
		a.mu.Unlock()
	}
}

func (a *app) told() object {
	a.mu.Lock()
	defer a.mu.Unlock()
	return object{"failedWrites": []string{}, "wrong": a.wrong, "updates": a.updates}
}
