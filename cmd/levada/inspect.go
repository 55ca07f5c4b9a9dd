package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/ops/admin"
	"github.com/levada-sync/levada/internal/ops/explain"
)

const (
	defaultAdmin = "127.0.0.1:7701"
	defaultData  = ".levada"
)

// adminPort holds the flags of a command that asks a node and prints its answer.
type adminPort struct {
	addr, token, data string
	json              bool
}

func (a *adminPort) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&a.addr, "admin", defaultAdmin, "the admin `address` of any node")
	cmd.Flags().StringVar(&a.token, "admin-token", "", "the node's; best set in the environment (default: the one in --data)")
	cmd.Flags().StringVar(&a.data, "data", defaultData, "the node's `folder`, if the node is on this machine")
	// This gives output that a program can read, and is off because people read the default. Turn it on in a script. It
	// has no measured gain and no journal entry.
	cmd.Flags().BoolVar(&a.json, "json", false, "print JSON")
}

func (a *adminPort) ask(ctx context.Context, method, path string, body []byte, answer fmt.Stringer) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	response, err := a.send(ctx, method, path, body, cmp.Or(a.token, admin.ReadToken(a.data)))
	if err == nil && response.StatusCode == http.StatusUnauthorized && a.token == "" { // it may be levada demo's node
		response.Body.Close()
		response, err = a.send(ctx, method, path, body, demoAdminToken)
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	switch status := response.StatusCode; {
	case err != nil:
		return err
	case status == http.StatusNotFound, status == http.StatusOK && json.Unmarshal(text, answer) != nil:
		return fmt.Errorf("%s is not the admin port of a node: correct --admin", a.addr)
	case status != http.StatusOK:
		return errors.New(strings.TrimSpace(string(text)))
	case !a.json:
		text = []byte(answer.String())
	}
	_, err = os.Stdout.Write(text)
	return err
}

func (a *adminPort) send(ctx context.Context, method, path string, body []byte, token string) (*http.Response, error) {
	address := strings.TrimSuffix(a.addr, "/") + path
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("--admin: %w", err)
	}
	if request.URL.User == nil { // the address that levada dev prints has the token in it
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%w: give --admin the admin address of a running node", err)
	}
	return response, nil
}

func statusCommand() *cobra.Command {
	var port adminPort
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, the slot and the log",
		Long: "Show the slot, the log, every node that answers through the log, and the indexes that those have built.\n" +
			"A node that has died is listed for ten minutes. The exit status is 1 if anything else is amiss.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var status admin.Status
			err := port.ask(cmd.Context(), http.MethodGet, "/status", nil, &status)
			if err == nil && len(status.Problems) > 0 {
				return errReported
			}
			return err
		},
	}
	port.add(cmd)
	return cmd
}

func explainCommand() *cobra.Command {
	var port adminPort
	var user, token, configFile string
	var claims []string
	cmd := &cobra.Command{
		Use:   "explain [QUERY [PARAM=VALUE ...]]",
		Short: "Show a query's plan and cost, or why a user waited",
		Long: "Open a query on a node's copy, as one user, and show its plan, the rows that it reads and holds,\n" +
			"whether its view is shared, and the indexes that the node has built or would build. QUERY is as for watch,\n" +
			"or the name of any query that is declared or kept on that node.\n" +
			"The exit status is 1 if it would be refused.\n\n" +
			"Without QUERY, show why the user of --user is waiting on that node, or last waited there.\n" +
			"Without --user too, list the users who have waited for a second or more.",
		Example: "  levada explain board_todo project=2\n" +
			`  levada explain --user 17 '{"from": "todo", "order": [["title", "asc"]], "limit": 20}'` + "\n" +
			"  levada explain --user 17",
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 && (token != "" || len(claims) > 0) {
				return errors.New("--token and --claim need a QUERY; to see why a user waited, give only --user")
			} else if len(args) == 0 {
				return port.ask(cmd.Context(), http.MethodGet, "/waits?user="+url.QueryEscape(user), nil, new(admin.Waits))
			}
			question, err := explainQuestion(args, configFile, token, append([]string{"sub=" + cmp.Or(user, "1")}, claims...))
			if err != nil {
				return err
			}
			var report explain.Report
			err = port.ask(cmd.Context(), http.MethodPost, "/explain", question, &report)
			if report.Refused != "" {
				return errReported
			}
			return err
		},
	}
	port.add(cmd)
	cmd.Flags().StringVar(&configFile, "config", "", "the `file` with the declared queries (default: this project's)")
	cmd.Flags().StringVar(&user, "user", "", "the sub of the user (default for a query: 1)")
	cmd.Flags().StringVar(&token, "token", "", "a JWT whose claims to use; it is not checked")
	cmd.Flags().StringArrayVar(&claims, "claim", nil, "a further claim, as `NAME=VALUE`")
	return cmd
}

func explainQuestion(args []string, configFile, token string, claims []string) ([]byte, error) {
	var question explain.Question
	spec, guessed, err := parseSpec(args[0], args[1:], configFile)
	if guessed {
		question.Name = args[0]
	} else if err != nil {
		return nil, err
	}
	if err == nil {
		question.Query = []byte(spec.Query)
		if err := json.Unmarshal(question.Query, new(any)); err != nil {
			return nil, fmt.Errorf("the query is not JSON: %w", err)
		}
	}
	if question.Params, err = parseValues(args[1:]); err != nil {
		return nil, err
	}
	if question.Claims, err = parseValues(claims); err != nil {
		return nil, err
	}
	if token != "" {
		_, rest, _ := strings.Cut(token, ".")
		payload, _, _ := strings.Cut(rest, ".")
		text, _ := base64.RawURLEncoding.DecodeString(payload) // then it is no JSON either
		if json.Unmarshal(text, &question.Claims) != nil {
			return nil, errors.New("--token is not a JWT")
		}
	}
	return json.Marshal(question)
}
