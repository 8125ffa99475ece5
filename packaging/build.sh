#!/usr/bin/env bash
# Builds static Linux binaries and Debian packages. It needs Go, git and dpkg-deb.
# Usage: packaging/build.sh [OUTPUT_DIRECTORY [ARCHITECTURE...]]   (default: dist amd64 arm64)
set -euo pipefail
umask 022
output_directory=$(realpath -m "${1:-dist}")
architectures=("${@:2}")
((${#architectures[@]})) || architectures=(amd64 arm64)
cd "$(dirname "$0")/.."
mkdir -p "$output_directory"
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
export SOURCE_DATE_EPOCH

for architecture in "${architectures[@]}"; do
	binary="$output_directory/swarmnet-linux-$architecture"
	CGO_ENABLED=0 GOOS=linux GOARCH=$architecture go build -trimpath -buildvcs=true -ldflags=-s -o "$binary" ./cmd/swarmnet
	# Debian sorts "~" before the empty string, as semantic versioning sorts "-".
	version=$(go version -m "$binary" | awk '$1 == "mod" { sub(/^v/, "", $3); gsub(/-/, "~", $3); print $3 }')
	[[ $version == [0-9]* ]] || version=0.0.0~devel # Go finds no version in an archive or a linked worktree.

	root="$staging_directory/$architecture"
	install -D "$binary" "$root/usr/bin/swarmnet"
	install -D -t "$root/usr/sbin" packaging/swarmnet-install
	install -D -m 644 -t "$root/usr/lib/systemd/system" packaging/swarmnet{,-radios}@.service
	install -D -m 644 -t "$root/usr/lib/udev/rules.d" packaging/90-swarmnet.rules
	install -D -m 644 -t "$root/etc/swarmnet" packaging/{drone,handheld}.yaml
	install -D -m 644 -t "$root/usr/share/doc/swarmnet" docs/*.md
	install -m 644 LICENSE "$root/usr/share/doc/swarmnet/copyright"
	install -D -t "$root/DEBIAN" packaging/{postinst,prerm}
	printf '/etc/swarmnet/%s.yaml\n' drone handheld >"$root/DEBIAN/conffiles"
	cat >"$root/DEBIAN/control" <<-END
		Package: swarmnet
		Version: $version
		Architecture: $architecture
		Maintainer: The swarmnet project
		Installed-Size: $(du -sk --apparent-size "$root" | cut -f1)
		Depends: passwd, iproute2
		Recommends: ffmpeg, wireless-regdb
		Suggests: gpsd
		Section: net
		Priority: optional
		Description: shared computer and message relay on a swarm of drones
	END
	dpkg-deb --root-owner-group -Zxz -z3 --build "$root" "$output_directory/swarmnet_${version}_$architecture.deb"
done
(cd "$output_directory" && sha256sum swarmnet* >SHA256SUMS)
