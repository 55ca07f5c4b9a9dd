package project

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/joho/godotenv"

	"github.com/levada-sync/levada/internal/ops/config"
)

// SecretsFile is where Vite, Next.js and others keep the variables that belong to one developer's machine.
const SecretsFile = ".env.local"

// Env is the process's environment, over .env.local, over .env: the variables that the app's own server would see.
type Env map[string]string

// ReadEnv reads the files of the working directory. It does not change the process's environment.
func ReadEnv() (Env, error) {
	env := Env{}
	for _, file := range []string{".env", SecretsFile} {
		more, err := godotenv.Read(file)
		if err != nil && !os.IsNotExist(err) {
			return nil, fmt.Errorf("%s cannot be read as lines of NAME=VALUE", file) // the parser's message quotes secrets
		}
		maps.Copy(env, more)
	}
	for _, entry := range os.Environ() {
		name, value, _ := strings.Cut(entry, "=")
		env[name] = value
	}
	return env, nil
}

// Lookup is like os.LookupEnv.
func (e Env) Lookup(name string) (string, bool) {
	value, found := e[name]
	return value, found
}

// prismaOptions are parameters that Prisma's URLs have, and that Postgres would refuse as unknown settings.
var prismaOptions = []string{"schema", "connection_limit", "pool_timeout", "socket_timeout", "statement_cache_size", "pgbouncer"}

// DatabaseURL returns the URL of the app's Postgres, or "". The names are those that ORMs and hosts use. The first two
// name a direct connection where DATABASE_URL leads through a pooler, which cannot carry replication.
func (e Env) DatabaseURL() string {
	for _, name := range []string{"DIRECT_URL", "DATABASE_URL_UNPOOLED", "DATABASE_URL"} {
		address, err := url.Parse(e[name])
		if err != nil || address.RawQuery == "" {
			if e[name] == "" {
				continue
			}
			return e[name]
		}
		parameters := address.Query()
		for _, option := range prismaOptions {
			parameters.Del(option)
		}
		address.RawQuery = strings.ReplaceAll(parameters.Encode(), "+", "%20")
		return address.String()
	}
	return ""
}

var variable = regexp.MustCompile(`"\$\{(\w+)\}"`)

// Used returns, as NAME=VALUE, the variables that the text of a configuration names.
func (e Env) Used(configText []byte) (entries []string) {
	for _, match := range variable.FindAllSubmatch(configText, -1) {
		entries = append(entries, string(match[1])+"="+e[string(match[1])])
	}
	return entries
}

// MakeSecrets gives a random value to each secret that the configuration takes from a variable that is not set. It keeps
// the values in SecretsFile, where the app's backend finds them too, and returns the variables' names.
func (e Env) MakeSecrets(configText []byte) (names []string, err error) {
	var file struct {
		Auth, Mutators struct{ Secret json.RawMessage }
	}
	_ = json.Unmarshal(configText, &file) // a malformed file has no secrets, and config.Parse says what is wrong
	for _, secret := range [][]byte{file.Auth.Secret, file.Mutators.Secret} {
		match := variable.FindSubmatch(secret)
		if match == nil || e[string(match[1])] != "" {
			continue
		}
		name, random := string(match[1]), make([]byte, 32)
		rand.Read(random)
		e[name], names = hex.EncodeToString(random), append(names, name)
		if err := ignoreInGit(SecretsFile); err != nil {
			return nil, err
		}
		if err := appendLine(SecretsFile, name+"="+e[name], 0o600); err != nil {
			return nil, err
		}
	}
	return names, nil
}

// LoadConfig reads a configuration, with the secrets of ReadEnv.
func LoadConfig(configFile string) (*config.Config, error) {
	env, err := ReadEnv()
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(configFile)
	if err != nil {
		return nil, err
	}
	return config.Parse(configFile, text, env.Lookup)
}

// ignoreInGit adds a name to .gitignore, unless a pattern there covers it.
func ignoreInGit(name string) error {
	text, _ := os.ReadFile(".gitignore") // appendLine reports any trouble
	for line := range strings.Lines(string(text)) {
		if covered, _ := filepath.Match(strings.Trim(line, "/ \r\n"), strings.Trim(name, "/")); covered {
			return nil
		}
	}
	return appendLine(".gitignore", name, 0o644)
}
