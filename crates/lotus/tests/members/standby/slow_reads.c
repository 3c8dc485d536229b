/* Delays each read of an archived journal file by 40 ms while the file $SLOW_READS_FLAG exists. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (access(getenv("SLOW_READS_FLAG"), F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 &&
        strstr(path, "/entries-")) {
        usleep(40000);
    }
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
