// Package java runs the Java project's own tests against real clusters, and uses its jar as the manual says to.
package java

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestJavaProject(t *testing.T) {
	java, keys := devtest.CopyJava(t), t.TempDir()
	if err := errors.Join(secure.Create(keys), secure.SetUser(keys, "shop", []string{"cart:", "fare:"}, []string{"cart:"})); err != nil {
		t.Fatal(err)
	}
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true, Homed: []string{"seat:"}})
	secured := devtest.Start(t, devtest.Options{Keys: keys, NoRace: true})
	east, west := cluster.Node("us-east-1").Addr, cluster.Node("us-west-1").Addr
	out := java.Maven(t, java.Dir, "install", "-Dwaypoint.east="+east, "-Dwaypoint.west="+west,
		"-Dwaypoint.secured="+secured.Node("us-east-1").Addr, "-Dwaypoint.keys="+keys)
	if !regexp.MustCompile(`(?m)Tests run: [1-9]\d*, Failures: 0, Errors: 0, Skipped: 0\S*$`).MatchString(out) {
		t.Fatalf("tests were skipped:\n%s", out)
	}
	if warnings := regexp.MustCompile(`.*WARNING.*\.java:\[.*`).FindAllString(out, -1); warnings != nil {
		t.Errorf("the compiler warns:\n%s", strings.Join(warnings, "\n"))
	}

	t.Run("gRPC between Go and Java", func(t *testing.T) { callThroughJava(t, java, cluster) })
	t.Run("the manual's first program", func(t *testing.T) {
		project := writeProject(t)
		java.Maven(t, project, "compile", "dependency:copy-dependencies")
		jars := testutil.Must(filepath.Glob(filepath.Join(project, "target/dependency/*")))
		if len(jars) != 1 {
			t.Fatalf("the client brought %v", jars)
		}
		out, err := exec.Command("java", "-cp", filepath.Join(project, "target/classes")+":"+jars[0], "Booking", east, west).CombinedOutput()
		if err != nil || string(out) != "480\n" {
			t.Errorf("got %v and:\n%s", err, out)
		}
	})
}

// writeProject makes a Maven project of the manual's first XML and first Java.
func writeProject(t *testing.T) (dir string) {
	page, dir := string(testutil.Must(os.ReadFile("../../docs/use/java.md"))), t.TempDir()
	block := func(language string) string {
		return regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindStringSubmatch(page)[1]
	}
	pom := `<project><modelVersion>4.0.0</modelVersion><groupId>example</groupId><artifactId>booking</artifactId><version>1</version>
<properties><maven.compiler.release>17</maven.compiler.release></properties><dependencies>` + block("xml") + `</dependencies>
<build><sourceDirectory>.</sourceDirectory><plugins>
<plugin><artifactId>maven-resources-plugin</artifactId><version>3.3.0</version></plugin>
<plugin><artifactId>maven-compiler-plugin</artifactId><version>3.10.1</version></plugin>
<plugin><artifactId>maven-dependency-plugin</artifactId><version>3.5.0</version></plugin>
</plugins></build></project>`
	for name, text := range map[string]string{"pom.xml": pom, "Booking.java": block("java")} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}
