package changelog

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
)

// JetStream counts every name that has ever joined a cluster, so each new name makes a majority harder to reach. A server
// therefore asks the others who the members are, before it first runs JetStream under a name.

const (
	membersSubject = "levada.members"
	nameFile       = "log.name" // has the name under which the folder has joined
	askMembersFor  = 3 * time.Second
)

// members has the names of a cluster's servers by their ids. A name is empty if that server has not been heard from.
type members map[string]string

// tellMembers answers for as long as the connection lasts.
func (s *Server) tellMembers() (*nats.Conn, error) {
	conn, err := nats.Connect("", nats.InProcessServer(s), nats.Token(s.config.Secret), nats.MaxReconnects(-1))
	if err != nil {
		return nil, err
	}
	_, err = conn.Subscribe(membersSubject, func(question *nats.Msg) {
		answer, _ := json.Marshal(s.members())
		_ = question.Respond(answer) // the asker tries again
	})
	if err != nil {
		conn.Close()
	}
	return conn, err
}

func (s *Server) members() members {
	known := members{}
	if accounts := s.nats.Load().Raftz(&server.RaftzOptions{GroupFilter: "_meta_"}); accounts != nil {
		for _, groups := range *accounts {
			for _, group := range groups {
				for id, peer := range group.Peers {
					known[id] = peer.Name
				}
				known[group.ID] = s.config.Name
			}
		}
	}
	return known
}

// size is the number of servers in the cluster. The routes may leave out the server's own.
func (c ServerConfig) size() int { return max(len(c.Routes)|1, 3) }

// checkName refuses a name that would be one too many. If no other server answers, there is no cluster to harm yet.
func (c ServerConfig) checkName() error {
	file := filepath.Join(c.Dir, nameFile)
	if joined, _ := os.ReadFile(file); c.RouteListen == "" || string(joined) == c.Name {
		return nil
	}
	known, own, err := c.askMembers()
	if err != nil {
		return err
	}
	if _, member := known[own]; !member && len(known) >= c.size() {
		names := slices.DeleteFunc(slices.Sorted(maps.Values(known)), func(name string) bool { return name == "" })
		return fmt.Errorf("the cluster already has %d servers (%s), and %s is not among them: give --name the name of the server "+
			"that this one replaces, or, to add servers, list five in --routes", len(known), strings.Join(names, ", "), c.Name)
	}
	_ = os.WriteFile(file, []byte(c.Name), 0o600) // without it, the next start only asks again
	return nil
}

// askMembers joins the cluster without JetStream, and with no port that a client knows. It also returns the id of c's name.
func (c ServerConfig) askMembers() (known members, own string, _ error) {
	options, err := c.options()
	if err != nil || !slices.ContainsFunc(options.Routes, listens) {
		return nil, "", err
	}
	options.JetStream, options.Host, options.Port, options.Cluster.NoAdvertise = false, "127.0.0.1", server.RANDOM_PORT, true
	visitor, err := c.run(options)
	if err != nil {
		return nil, "", err
	}
	defer visitor.WaitForShutdown()
	defer visitor.Shutdown()
	conn, err := nats.Connect("", nats.InProcessServer(visitor), nats.Token(c.Secret))
	if err != nil {
		return nil, "", err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(context.Background(), askMembersFor)
	defer cancel()
	for sleep(ctx, 20*time.Millisecond) {
		if answer, err := conn.Request(membersSubject, nil, askMembersFor/6); err == nil {
			err = json.Unmarshal(answer.Data, &known)
			return known, visitor.Node(), err
		}
	}
	return nil, "", nil
}

func listens(route *url.URL) bool {
	conn, err := net.DialTimeout("tcp", route.Host, time.Second)
	if err == nil {
		conn.Close()
	}
	return err == nil
}
