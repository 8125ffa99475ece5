#!/usr/bin/env bash
# Builds bin/air from ns-3's source, without the logging and assertions that make Debian's libraries too slow for a loaded channel.
# Usage: build-air.sh SOURCE_DIRECTORY, such as ns3-3.37/ns-3.37 after "apt-get source ns3". It needs cmake, ninja and g++.
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
cd "${1:?usage: build-air.sh SOURCE_DIRECTORY}"
cmake -G Ninja -B b -DCMAKE_BUILD_TYPE=release -DNS3_ENABLED_MODULES=wifi -DNS3_{ASSERT,LOG,WARNINGS_AS_ERRORS,GSL,SQLITE}=OFF \
	-DCMAKE_CXX_FLAGS="-flto -fno-semantic-interposition"
ninja -C b lib{core,network,mobility,propagation,wifi,spectrum,antenna,energy,stats}-obj
mapfile -t objects < <(find b/src -path '*-obj.dir/*' -name '*.o')
mkdir -p "$root/bin"
g++ -O3 -flto=4 -std=c++17 -Ibuild/include -o "$root/bin/air" "$root/bench/wifi/air.cc" "${objects[@]}"
