package localpg

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// templatesVariable names a folder that keeps what initdb makes, since a copy costs a tenth as much. It is for tests:
// the servers that start from one template have the same system identifier.
const templatesVariable = "LEVADA_PG_TEMPLATES"

func (s *Server) initialize(ctx context.Context) error {
	templates := os.Getenv(templatesVariable)
	if templates == "" {
		return s.initdb(ctx)
	}
	version, err := s.command(ctx, "postgres", "--version").Output()
	if err != nil {
		return fmt.Errorf("postgres --version: %w", err)
	}
	// Two builds of one version may have different ICUs, and a template records its ICU's version.
	program, err := os.Stat(filepath.Join(s.options.Bin, "postgres"))
	if err != nil {
		return err
	}
	key := sha256.Sum256(fmt.Append(version, program.Size(), cluster, english))
	template := filepath.Join(templates, fmt.Sprintf("%.8x", key))
	if _, err := os.Stat(template); err == nil {
		return s.copyTree(template, s.DataDir(), nil, nil)
	}
	if err := s.initdb(ctx); err != nil {
		return err
	}
	return s.saveAs(template)
}

// The arguments of initdb. Text sorts as in English, as it does in most real databases. That order is ICU's, since a
// machine need have no locale of the C library but C.
var (
	cluster = []string{"--username=postgres", "--auth=trust", "--encoding=UTF8", "--locale=C", "--no-sync"}
	english = []string{"--locale-provider=icu", "--icu-locale=en-US"}
)

func (s *Server) initdb(ctx context.Context) error {
	run := func(locale []string) ([]byte, error) {
		return s.command(ctx, "initdb", slices.Concat([]string{"--pgdata", s.DataDir()}, cluster, locale)...).
			CombinedOutput()
	}
	output, err := run(english)
	if bytes.Contains(output, []byte("ICU is not supported")) {
		output, err = run(nil)
	}
	if err != nil {
		return fmt.Errorf("initdb: %w\n%s", err, output)
	}
	return nil
}

// saveAs makes a template appear whole. Of several processes that try at once, the first one's stays.
func (s *Server) saveAs(template string) error {
	if err := os.MkdirAll(filepath.Dir(template), 0o755); err != nil {
		return err
	}
	staging, err := os.MkdirTemp(filepath.Dir(template), "staging-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	if err := s.copyTree(s.DataDir(), staging, nil, nil); err != nil {
		return err
	}
	if err := os.Rename(staging, template); !errors.Is(err, os.ErrExist) {
		return err
	}
	return nil
}
