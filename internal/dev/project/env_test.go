package project

import (
	"os"
	"strings"
	"testing"
)

func inFolderWith(t *testing.T, files map[string]string) {
	t.Chdir(t.TempDir())
	for name, text := range files {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEnvFilesAsPeopleWriteThem(t *testing.T) {
	t.Setenv("FROM_SHELL", "shell")
	for text, want := range map[string]string{
		"\ufeffV=a\r\n":                     "a",
		"\xff\xfeV\x00=\x00a\x00":           "a",
		"VERBOSE\nmaps-key=b\nexport V = a": "a",
		"V=\"a b\" # why":                   "a b",
		"V=pa$$w$ORD$":                      "pa$$w$ORD$",
		`V="a\$FROM_SHELL"`:                 "a$FROM_SHELL",
		"V='${FROM_SHELL}'":                 "${FROM_SHELL}",
		"V=${NEVER_SET}":                    "${NEVER_SET}",

		"own=a\nV=$own/${FROM_SHELL}/${FROM_FILE}/${NEVER_SET:-b}": "a/shell/file/b",
		"FROM_FILE=local\nV=${FROM_FILE}":                          "local",
	} {
		inFolderWith(t, map[string]string{".env": "FROM_FILE=file", SecretsFile: text})
		if env, err := ReadEnv(); err != nil || env["V"] != want {
			t.Errorf("%q gave %q, %v", text, env["V"], err)
		}
	}
}

func TestAnUnreadableLineIsNamedAndNotShown(t *testing.T) {
	for _, line := range []string{"// hunter2", `FROM="App" <hunter2>`, `KEY="hunter2`} {
		inFolderWith(t, map[string]string{".env": "# first\r\n\r\nA=\"1\"\r\n" + line + "\r\nB=2\r\n"})
		if _, err := ReadEnv(); err == nil || !strings.HasPrefix(err.Error(), ".env:4:") || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func TestAConfigurationMayHaveAByteOrderMarkAndVariablesInsideValues(t *testing.T) {
	inFolderWith(t, map[string]string{".env": "TENANT=acme.test", ConfigFile: "\ufeff" +
		`{"auth": {"jwks_url": "https://${TENANT}/keys", "issuer": "https://${TENANT}/"}, "tables": {"t": {}}}`})
	c, err := LoadConfig(ConfigFile)
	if err != nil || c.Auth.JWKSURL != "https://acme.test/keys" || c.Auth.Issuer != "https://acme.test/" {
		t.Fatalf("got %+v, %v", c, err)
	}
}
