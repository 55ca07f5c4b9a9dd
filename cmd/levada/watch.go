package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/examples/tallyboard"
	"github.com/levada-sync/levada/internal/dev/project"
	"github.com/levada-sync/levada/internal/dev/workload"
	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/protocol"
)

type watch struct {
	signer
	addrs      []string
	token      string
	json, once bool
}

func watchCommand() *cobra.Command {
	var w watch
	cmd := &cobra.Command{
		Use:   "watch QUERY [PARAM=VALUE ...]",
		Short: "Show a query live",
		Long: "Show a query live. QUERY is JSON in the query language. In a project it may be the name of a declared\n" +
			"query or of a table, and elsewhere that of one of the demo's queries.",
		Example: "  levada watch recent project=2\n" +
			`  levada watch --config levada.json --user 17 '{"from": "todo", "order": [["id", "desc"]], "limit": 20}'`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := w.run(cmd.Context(), args[0], args[1:]); cmd.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
	w.signer.add(cmd)
	flags := cmd.Flags()
	flags.StringSliceVar(&w.addrs, "addrs", []string{"127.0.0.1:" + strconv.Itoa(defaultPort)}, "of the nodes")
	flags.StringVar(&w.token, "token", "", "to use instead of signing one")
	// These two give output that a program can read, and an end. They are off because the command is for a person who
	// watches a query. Turn them on in a script. They have no measured gain and no journal entry.
	flags.BoolVar(&w.json, "json", false, "print each result as a line of JSON")
	flags.BoolVar(&w.once, "once", false, "print the first complete result, and exit")
	return cmd
}

func (w *watch) run(ctx context.Context, text string, pairs []string) error {
	spec, _, err := parseSpec(text, pairs, w.configFile)
	if err != nil {
		return err
	}
	token := client.StaticToken(w.token)
	if w.token == "" {
		if _, err := w.sign(); err != nil {
			return err
		}
		token = func(context.Context) (string, error) { return w.sign() }
	}
	lost := make(chan string, 1)
	c, err := client.New(client.Options{Addrs: w.addrs, Token: token, Observer: client.Observer{
		Disconnected: func(addr string, reason error) {
			select {
			case lost <- fmt.Sprintf("%s: %v", addr, reason):
			default:
			}
		},
	}})
	if err != nil {
		return err
	}
	defer c.Close()
	q, err := c.Open(spec.Query, spec.Params)
	if err != nil {
		return err
	}
	return w.show(ctx, c, q, lost)
}

func (w *watch) show(ctx context.Context, c *client.Client, q *client.Query, lost <-chan string) error {
	screen := screen{out: os.Stdout, live: !w.once}
	for said := ""; ; {
		snapshot := c.Snapshot()
		if reason := shutOut(snapshot); reason != nil {
			return reason
		}
		select {
		case <-ctx.Done():
			return nil
		case <-snapshot.Next():
			continue
		case why := <-lost:
			if why != said && shutOut(c.Snapshot()) == nil {
				said = why
				fmt.Fprintln(os.Stderr, "reconnecting after", why)
			}
			continue
		case <-q.Changed():
		}
		snapshot = c.Snapshot()
		switch result := snapshot.Results[q.ID()]; {
		case result.State == client.Refused:
			return result.Reason
		case result.State != client.Complete:
			continue
		case w.json:
			if err := json.NewEncoder(os.Stdout).Encode(append([]client.Row{}, result.Rows...)); err != nil {
				return err
			}
		default:
			screen.draw(result.Rows, snapshot)
		}
		if w.once {
			return nil
		}
	}
}

// shutOut counts a refused token as final, since the person who gave it is waiting to hear.
func shutOut(s *client.Snapshot) *protocol.Error { return cmp.Or(s.Stopped, s.Unauthorized) }

// errUnknownName is for a name that nothing on this machine gives a query for.
var errUnknownName = errors.New("give a query's JSON, or with --config the name of a declared query")

// parseSpec also says whether the query is only a guess at what a name means, which a node's declarations should overrule.
func parseSpec(text string, pairs []string, configFile string) (spec client.Spec, guessed bool, _ error) {
	spec = client.Spec{Query: text, Params: client.Values{}}
	values, err := parseValues(pairs)
	if err != nil {
		return spec, false, err
	}
	for name, value := range values {
		spec.Params[name] = value
	}
	instantiate := func(declaration []byte, guessed bool) (client.Spec, bool, error) {
		instance, _, err := declare.Instantiate(declaration, declare.Call{Params: values})
		spec.Query = string(instance)
		return spec, guessed, err
	}
	if strings.HasPrefix(strings.TrimSpace(text), "{") {
		return spec, false, nil
	}
	if configFile != "" || project.Here() {
		c, err := config.LoadWithoutSecrets(cmp.Or(configFile, project.ConfigFile))
		if err != nil {
			return spec, false, err
		} else if c.Queries[text] != nil {
			return instantiate(c.Queries[text], false)
		}
		spec.Query = fmt.Sprintf(`{"from": %q, "limit": 20}`, text)
		if _, isTable := c.Tables[text]; !isTable {
			return spec, true, fmt.Errorf("%w: %s", errUnknownName, strings.Join(slices.Sorted(maps.Keys(c.Queries)), ", "))
		}
		return spec, true, nil
	}
	demo, err := workload.Load(tallyboard.Workload())
	if err != nil {
		return spec, false, err
	}
	declared := tallyboard.Declared().Queries
	if declared[text] != nil {
		return instantiate(declared[text], true)
	} else if spec.Query = string(demo.Queries[text]); spec.Query == "" {
		return spec, true, fmt.Errorf("%w, or one of the demo's: %s", errUnknownName, strings.Join(slices.Sorted(maps.Keys(declared)), ", "))
	}
	return spec, true, nil
}
