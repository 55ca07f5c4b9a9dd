package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/levada-sync/levada/internal/dev/project"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/session/auth"
)

// signer holds the flags that say whose token to make, and with which secret.
type signer struct {
	configFile, user string
	claims           []string
	lifetime         time.Duration
}

func (s *signer) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&s.configFile, "config", "", "the `file` with the secret to sign with (default: this project's, or else levada demo's)")
	flags.StringVar(&s.user, "user", "1", "the token's sub")
	flags.StringArrayVar(&s.claims, "claim", nil, "a further claim, as `NAME=VALUE`")
	flags.DurationVar(&s.lifetime, "expires", 24*time.Hour, "how long the token lasts")
}

func (s *signer) sign() (string, error) {
	settings := auth.Config{Secret: demoSecret}
	if s.configFile != "" || project.Here() {
		c, err := project.LoadConfig(cmp.Or(s.configFile, project.ConfigFile))
		if err != nil {
			return "", err
		}
		settings = c.Auth
	}
	if settings.Secret == "" {
		return "", errors.New("this configuration has auth.jwks_url, so only its issuer can sign tokens")
	}
	claims, err := parseValues(append([]string{"sub=" + s.user}, s.claims...))
	if err != nil {
		return "", err
	}
	return auth.Sign(settings, claims, time.Now().Add(s.lifetime))
}

// parseValues reads pairs of the form NAME=VALUE. A value that is not JSON is a string.
func parseValues(pairs []string) (query.Values, error) {
	values := query.Values{}
	for _, pair := range pairs {
		name, value, ok := strings.Cut(pair, "=")
		if !ok {
			return nil, fmt.Errorf("write %q as NAME=VALUE", pair)
		}
		if values[name] = []byte(value); !json.Valid(values[name]) {
			values[name], _ = json.Marshal(value) // cannot fail
		}
	}
	return values, nil
}

func tokenCommand() *cobra.Command {
	var s signer
	cmd := &cobra.Command{
		Use:     "token",
		Short:   "Sign a token, for development",
		Example: `  levada token --user 17 --claim role=admin --claim 'teams=[1,2]' --config levada.json`,
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			token, err := s.sign()
			if err == nil {
				fmt.Println(token)
			}
			return err
		},
	}
	s.add(cmd)
	return cmd
}
