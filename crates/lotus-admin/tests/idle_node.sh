#!/bin/sh
# Takes the arguments of `lotus node --config FILE` and does nothing.
test -f "$3" || { echo "error: no node file" >&2; exit 3; }
exec sleep 120
