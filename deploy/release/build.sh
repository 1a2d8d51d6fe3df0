#!/usr/bin/env bash
# Builds a release of the checked-out commit into a new folder: an archive for each platform, a Debian package for each
# Linux platform, the npm package, and their checksums. Needs Linux, Go, git, Node.js 20 and dpkg-deb.
#
#   deploy/release/build.sh FOLDER linux/amd64 darwin/arm64 ...
#
# keyferry-pkcs11 is left out, since it needs cgo. `make build` builds it.
set -euo pipefail
umask 022
mkdir "$1"
out=$(realpath "$1")
shift
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

# A clone has only what is committed, so the commit that `keyferry version` names is the whole source.
git clone --quiet --config advice.detachedHead=false "$(git -C "$(dirname "$0")" rev-parse --show-toplevel)" "$scratch/source"
cd "$scratch/source"
version=$(node -p 'require("./sdk/js/package.json").version') # which a test holds equal to the program's
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
export SOURCE_DATE_EPOCH

# archive PLATFORM FOLDER
archive() {
	CGO_ENABLED=0 GOEXPERIMENT=simd GOOS=${1%/*} GOARCH=${1#*/} go build -tags release -trimpath -buildvcs=true -o "$2/" ./cmd/keyferry
	git archive HEAD LICENSE README.md CHANGELOG.md SECURITY.md docs deploy ':!deploy/fleet' ':!deploy/release' | tar -x -C "$2"
	tar -czf "$out/${2##*/}.tar.gz" --sort=name --mtime="@$SOURCE_DATE_EPOCH" --owner=0 --group=0 --numeric-owner -C "${2%/*}" "${2##*/}"
}

# debian ARCHITECTURE FOLDER, where the folder is an archive's
debian() {
	local root=$scratch/debian-$1
	install -D -t "$root/usr/bin" "$2/keyferry"
	install -D -m 644 -t "$root/usr/lib/systemd/system" deploy/*.service
	install -D -m 644 deploy/release/sysusers.conf "$root/usr/lib/sysusers.d/keyferry.conf"
	install -D -m 644 LICENSE "$root/usr/share/doc/keyferry/copyright"
	cp -r "$2"/{README.md,CHANGELOG.md,SECURITY.md,docs,deploy} "$root/usr/share/doc/keyferry"
	install -D -t "$root/DEBIAN" deploy/release/postinst
	# To dpkg, 0.7.0~dev comes before 0.7.0.
	sed -e "s/@VERSION@/${version/-/\~}/" -e "s/@ARCHITECTURE@/$1/" deploy/release/control >"$root/DEBIAN/control"
	dpkg-deb --root-owner-group --build "$root" "$out/keyferry_${version}_$1.deb" >/dev/null
}

for platform; do
	folder=$scratch/keyferry_${version}_${platform/\//_}
	archive "$platform" "$folder"
	if [[ $platform == linux/* ]]; then debian "${platform#*/}" "$folder"; fi
done
(cd sdk/js && npm install --silent --no-audit --no-fund && npm pack --silent --pack-destination "$out" >/dev/null)

cd "$out"
sha256sum keyferry* | tee SHA256SUMS
