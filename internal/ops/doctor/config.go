package doctor

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/levada-sync/levada/internal/ops/config"
)

func (d *doctor) checkConfig(ctx context.Context) {
	c, err := config.Load(d.ConfigFile)
	if err != nil {
		d.fail("%v", err)
		return
	}
	d.config, c.AllColumns = c, d.AllColumns
	d.ok("%s is well formed; tables: %d", d.ConfigFile, len(c.Tables))

	var rules map[string]map[string]json.RawMessage
	_ = json.Unmarshal(c.Rules, &rules) // their form is checked with the schema
	for _, name := range slices.Sorted(maps.Keys(c.Tables)) {
		if rules[name]["read"] == nil {
			d.warn("%s has no read rule, so only rules can read it: add rules.%[1]s.read if clients should", name)
		}
	}
	isPublic := func(table map[string]json.RawMessage) bool { return string(table["public"]) == "true" }
	if c.Limits.Proxies == 0 && slices.ContainsFunc(slices.Collect(maps.Values(rules)), isPublic) {
		d.warn("signed-out clients are told apart by their addresses, so behind a proxy they would all share one user's limits: " +
			"if there is one, set limits.proxies")
	}
	report := d.fail
	if d.AllowWeakSecrets {
		report = d.warn
	}
	for _, weakness := range append(c.Weaknesses(), d.WeakFlags...) {
		report("%v", weakness)
	}
	if c.Queries == nil && !d.AnyQuery {
		d.fail(`no query is declared, so a node would not start: add "queries" (docs/declared-queries.md), or pass --any-query`)
	}
	if c.Auth.JWKSURL != "" {
		d.checkKeys(ctx, c.Auth.JWKSURL)
	}
}

func (d *doctor) checkKeys(ctx context.Context, url string) {
	ctx, cancel := context.WithTimeout(ctx, shortRequest)
	defer cancel()
	var set struct{ Keys []json.RawMessage }
	var response *http.Response
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err == nil {
		response, err = http.DefaultClient.Do(request)
	}
	if err == nil {
		defer response.Body.Close()
		if json.NewDecoder(response.Body).Decode(&set) != nil || len(set.Keys) == 0 {
			err = errors.New("it answers " + response.Status + ", with no keys")
		}
	}
	if err != nil {
		d.fail("no client can sign in (%v): correct auth.jwks_url", err)
		return
	}
	d.ok("auth.jwks_url answers; keys: %d", len(set.Keys))
}
