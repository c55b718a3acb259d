#!/bin/sh
# needrestart runs this, under a unit's name, instead of a restart after a library update.
# A restart would close a connector's sessions. A reload replaces the process in place.
exec systemctl reload "${0##*/}"
