#!/usr/bin/env bash
# build.sh OUT: binds the facade as gomobile does for Android, but for this machine's JVM, and compiles the
# Kotlin example with the tests here. The generated Go, C and Java are unchanged. Only Android's log and its
# Context class are stood in for. Needs a JDK, a C compiler and kotlinc.
set -euo pipefail
out=$1
cd "$(dirname "$0")/../.."

go tool gobind -lang=go,java,objc -outdir "$out" ./mobile
if grep -r '// skipped' "$out"; then exit 1; fi

# Go takes a file's system from the end of its name.
bound=$out/src/gobind
for file in "$bound"/*_android.{go,c}; do mv "$file" "${file/_android./_jvm.}"; done
mkdir -p "$out/android/content"
echo 'package android.content; public class Context {}' >"$out/android/content/Context.java"
cat >"$out/android/log.h" <<'END'
#include <stdio.h>
#define __android_log_print(priority, tag, ...) fprintf(stderr, __VA_ARGS__)
END
ar rc "$out/liblog.a"

jdk=$(java -XshowSettings:properties -version 2>&1 | sed -n 's/^ *java.home = //p')
cat >"$bound/flags.go" <<END
package main

// #cgo CFLAGS: -D__GOBIND_ANDROID__ -I$out -I$jdk/include -I$jdk/include/linux -Wno-incompatible-pointer-types
// #cgo LDFLAGS: -L$out
import "C"
END
(cd "$bound" && go mod init gobind 2>/dev/null && go work init . "$OLDPWD" && go build -buildmode=c-shared -o "$out/libgojni.so")

javac -nowarn -d "$out/classes" "$out"/android/content/*.java "$out"/java/*/*.java
kotlinc -Werror -cp "$out/classes" -include-runtime -d "$out/story.jar" mobile/example/Directory.kt mobile/jvm/*.kt
