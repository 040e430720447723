// The host's functions, as docs/guest-abi.md lists them, and the state that every part shares.

#define IMPORT(result, name, ...)                                                                  \
    __attribute__((import_module("hopwire"), import_name(#name))) result host_##name(__VA_ARGS__)

IMPORT(int, arguments, void *, int);
IMPORT(int, caller_name, void *, int);
IMPORT(int, caller_role, void);
IMPORT(int64_t, now, void);
IMPORT(int64_t, request_time, void);
IMPORT(int, open, const char *, int, const char *, int);
IMPORT(void, prefetch, const char *, int, const char *, int);
IMPORT(int, id, int, void *, int);
IMPORT(int, fields, int, void *, int);
IMPORT(void, create, int);
IMPORT(void, put, int, const void *, int);
IMPORT(void, destroy, int);
IMPORT(void, tally_add, int, int, int64_t);
IMPORT(int, tally_try_add, int, int, int64_t, int64_t, int64_t);
IMPORT(int64_t, tally_value, int, int);
IMPORT(int, send, const char *, int, const char *, int, const void *, int, int64_t);
IMPORT(int, cancel, int);
IMPORT(void, reply, const void *, int);
IMPORT(_Noreturn void, refuse, const char *, int, const char *, int);
// Only an engine may import these.
IMPORT(int, entry, void);
IMPORT(int, is_id, const void *, int);
IMPORT(uint64_t, seed, void);
IMPORT(void, log, const char *, int);

#define EXPORT(name) __attribute__((export_name(#name))) engine_##name
/// A function for JavaScript to call. QuickJS pads `argument` to the length that it was listed
/// with.
#define NATIVE(name)                                                                               \
    static JSValue native_##name(JSContext *_, JSValueConst this, int count, JSValueConst *argument)

static JSContext *ctx;
/// False while the script's top level runs, when there is no transaction.
static bool is_loaded;
/// Bytes on their way to or from the host. No JavaScript runs while it holds any.
static DynBuf scratch;

/// Ends the transaction. It is no exception, so JavaScript cannot catch it.
static no_inline _Noreturn void refuse(const char *code, const char *format, ...) {
    static char text[1024];
    va_list values;
    va_start(values, format);
    vsnprintf(text, sizeof text, format, values);
    host_refuse(code, strlen(code), text, strlen(text));
}

#define trap(...) refuse("trapped", __VA_ARGS__)

static inline void require_handler(const char *what) {
    if (!is_loaded) trap("%s can be used only inside a handler", what);
}

/// Fills `scratch` from a function that takes a buffer and its room last, and gives its answer.
#define FETCH(ask, ...)                                                                            \
    ({                                                                                             \
        int length;                                                                                \
        while ((length = ask(__VA_ARGS__ __VA_OPT__(, ) scratch.buf, scratch.allocated_size)) >    \
               (int)scratch.allocated_size)                                                        \
            scratch.size = 0, dbuf_claim(&scratch, length);                                        \
        length;                                                                                    \
    })

static JSValue fetched_text(int length) {
    return JS_NewStringLen(ctx, (char *)scratch.buf, length);
}
