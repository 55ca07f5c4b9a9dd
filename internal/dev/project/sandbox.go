package project

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/typescript"
	"github.com/levada-sync/levada/internal/ops/config"
	"github.com/levada-sync/levada/internal/sys/textfile"
)

// ScratchDatabase makes an empty database: on the Postgres server at a URL, or with "" on a private one. It never touches
// the database that the URL names.
func ScratchDatabase(ctx context.Context, server string) (scratchURL string, drop func() error, err error) {
	if server == "" {
		private, err := StartDatabase(ctx, "", 0)
		if err != nil {
			return "", nil, err
		}
		return private.URL, private.Stop, nil
	}
	address, err := url.Parse(server)
	if err != nil || address.Scheme == "" || address.Query().Has("dbname") || address.Query().Has("database") {
		return "", nil, errors.New("give the Postgres server as a URL of the form postgres://user:password@host/database")
	}
	name := "levada_sandbox_" + strings.ToLower(rand.Text())
	if err := execute(ctx, server, "create database "+name); err != nil {
		return "", nil, fmt.Errorf("cannot make a database for the sandbox: %w", err)
	}
	address.Path, address.RawPath = "/"+name, ""
	return address.String(), func() error { return dropDatabase(server, name) }, nil
}

// dropDatabase also drops the database's replication slot, which stays active for a moment after its node has ended.
func dropDatabase(server, name string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for {
		err := execute(ctx, server, "drop database if exists "+name+" with (force)")
		if err == nil {
			return nil
		} else if ctx.Err() != nil {
			return fmt.Errorf("drop the database %s yourself, or its slot will keep WAL: %w", name, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func execute(ctx context.Context, url, sql string) error {
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, sql)
	return err
}

// SandboxConfig returns the project's configuration with the rules that its modules export now, whether or not levada dev
// has written them into the file. Tokens are signed with the given secret, and the app's own backend is never called.
func SandboxConfig(ctx context.Context, p config.Project, secret, mutatorsURL string) ([]byte, error) {
	declarations, err := typescript.Evaluate(ctx, p.Modules, nil)
	if err != nil {
		return nil, err
	}
	text, err := textfile.Read(ConfigFile)
	if err != nil {
		return nil, err
	}
	if text, err = declarations.WriteInto(text); err != nil {
		return nil, err
	}
	var settings map[string]json.RawMessage
	if err := json.Unmarshal(text, &settings); err != nil {
		return nil, err
	}
	settings["auth"] = fmt.Appendf(nil, `{"secret": %s}`, typescript.Quote(secret))
	settings["mutators"] = fmt.Appendf(nil, `{"secret": %s, "url": %s}`, typescript.Quote(secret), typescript.Quote(mutatorsURL))
	return json.MarshalIndent(settings, "", "  ")
}
