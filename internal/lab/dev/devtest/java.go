package devtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
)

// quickStart spares a short-lived JVM its optimising compiler, which would take several cores.
const quickStart = "-XX:TieredStopAtLevel=1"

// Java is a copy of the Java client's project outside the checkout, with a local repository of its own.
type Java struct {
	// Dir has the project.
	Dir               string
	maven, repository string
}

// CopyJava prepares the project for the Maven that TEST_MAVEN names, which is "mvn" or the absolute
// path of clients/java/debian/mvn. Without that variable it skips the test, unless CI is "true".
func CopyJava(t testing.TB) Java {
	t.Helper()
	maven := os.Getenv("TEST_MAVEN")
	if maven == "" && os.Getenv("CI") == "true" {
		t.Fatal("TEST_MAVEN is not set")
	} else if maven == "" {
		t.Skip("TEST_MAVEN is not set")
	}
	j := Java{Dir: t.TempDir(), maven: maven, repository: t.TempDir()}
	_, here, _, _ := runtime.Caller(0)
	source := filepath.Join(filepath.Dir(here), "../../../../clients/java")
	pom, err := os.ReadFile(filepath.Join(source, "pom.xml"))
	if err == nil {
		err = os.WriteFile(filepath.Join(j.Dir, "pom.xml"), pom, 0o600)
	}
	if err == nil {
		err = os.CopyFS(filepath.Join(j.Dir, "src"), os.DirFS(filepath.Join(source, "src")))
	}
	if err != nil {
		t.Fatal(err)
	}
	return j
}

// Maven runs Maven in a directory, and returns its output. It fails the test if that fails.
func (j Java) Maven(t testing.TB, dir string, args ...string) string {
	t.Helper()
	cmd := exec.Command(j.maven, append([]string{"-Dmaven.repo.local=" + j.repository, "-DargLine=" + quickStart}, args...)...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "MAVEN_OPTS="+quickStart)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("mvn %v: %v\n%s", args, err, out)
	}
	return string(out)
}

// Compile builds the project and its tests, and returns a command that runs one of their classes.
func (j Java) Compile(t testing.TB, class string, args ...string) *exec.Cmd {
	t.Helper()
	j.Maven(t, j.Dir, "test-compile", "dependency:build-classpath", "-Dmdep.outputFile=libraries")
	libraries, err := os.ReadFile(filepath.Join(j.Dir, "libraries"))
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command("java", append([]string{quickStart, "-cp", "target/classes:target/test-classes:" + string(libraries), class}, args...)...)
	cmd.Dir = j.Dir
	return cmd
}
