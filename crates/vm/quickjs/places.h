// Turns a position in the bundled script into the file and line that its author wrote.

#define LINE_BITS 20
#define FRAMES_SHOWN_MAX 10

/// A file's number above a line's. Zero is code that is not the author's own.
typedef uint32_t Place;

/// From this line and column of the script up to the next span, the code came from `place`.
typedef struct {
    uint32_t line, column;
    Place place;
} Span;

static const Span *spans;
static uint32_t span_count;
/// Their names, each ended by a zero.
static const char *files;
static JSAtom script_name;
/// To blame when none of the author's code is running: the handler that has just returned.
static JSValue culprit = JS_UNDEFINED;
/// The `stack` of an error that nothing caught.
static const char *uncaught_stack = "";

static Place place_at(uint32_t line, uint32_t column) {
    uint32_t low = 0, high = span_count;
    while (low < high) {
        const Span *middle = &spans[(low + high) / 2];
        if (middle->line < line || (middle->line == line && middle->column <= column))
            low = middle - spans + 1;
        else high = middle - spans;
    }
    return low ? spans[low - 1].place : 0;
}

/// `next` is the instruction after the one in question, or null for the function's start.
static Place place_in(JSValue function, const uint8_t *next) {
    JSFunctionBytecode *code = JS_GetFunctionBytecode(function);
    if (!code || code->filename != script_name) return 0;
    int line = code->line_num, column = code->col_num;
    if (next && code->pc2line_buf)
        line = find_line_num(ctx, code, max_int(next - code->byte_code_buf - 1, 0), &column);
    return place_at(line, column);
}

static Place place_of(JSStackFrame *frame) { return place_in(frame->cur_func, frame->cur_pc); }

/// `FILE:LINE`, good until the next call. It allocates nothing, as memory may have run out.
static const char *spell(Place place) {
    static char text[272];
    const char *file = files;
    for (Place i = 0; i < place >> LINE_BITS; i++) file += strlen(file) + 1;
    snprintf(text, sizeof text, "%.256s:%u", file, place % (1 << LINE_BITS));
    return text;
}

/// Whether the innermost JavaScript is the author's, and not a package's.
static bool is_author_calling(void) {
    JSStackFrame *frame = ctx ? ctx->rt->current_stack_frame : NULL;
    while (frame && !JS_GetFunctionBytecode(frame->cur_func)) frame = frame->prev_frame;
    return frame && place_of(frame);
}

/// Stands in for QuickJS's own. It lists the author's frames alone, and runs no JavaScript, so
/// throwing an error can never hop.
static void build_backtrace(JSContext *ctx, JSValueConst error, JSValueConst filter,
                            const char *file, int line, int column, int flags) {
    DynBuf text;
    dbuf_init(&text);
    Place parsed = file && !strcmp(file, SCRIPT_NAME) ? place_at(line, column) : 0;
    if (parsed) dbuf_printf(&text, "    at <syntax> (%s)\n", spell(parsed));
    JSStackFrame *frame = ctx->rt->current_stack_frame;
    for (int shown = 0; frame && shown < FRAMES_SHOWN_MAX; frame = frame->prev_frame) {
        Place place = place_of(frame);
        if (!place) continue;
        const char *name = get_func_name(ctx, frame->cur_func);
        dbuf_printf(&text, "    at %s (%s)\n", name && *name ? name : "<anonymous>", spell(place));
        JS_FreeCString(ctx, name);
        shown++;
    }
    JSValue stack = JS_NewStringLen(ctx, (char *)text.buf, text.size);
    dbuf_free(&text);
    if (error == ctx->rt->current_exception) set_value(ctx, &ctx->error_back_trace, js_dup(stack));
    if (can_store_error_stack(error)) JS_VALUE_GET_OBJ(error)->u.object_data = stack;
    else JS_FreeValue(ctx, stack);
}

/// Ends the transaction with what was thrown and not caught.
static no_inline _Noreturn void crash(JSValue thrown) {
    JSValue made_at = JS_IsError(thrown) ? JS_VALUE_GET_OBJ(thrown)->u.object_data : JS_UNDEFINED;
    bool says_where =
        JS_VALUE_GET_TAG(made_at) == JS_TAG_STRING && JS_VALUE_GET_STRING(made_at)->len;
    const char *stack = JS_ToCString(ctx, says_where ? made_at : ctx->error_back_trace);
    const char *text = JS_ToCString(ctx, thrown);
    uncaught_stack = stack;
    trap("%s", text ? text : "something was thrown that cannot be shown");
}

static inline JSValue checked(JSValue value) {
    if (JS_IsException(value)) crash(JS_GetException(ctx));
    return value;
}

/// The host calls this after a crash, when memory still holds the frames. It replies with the
/// place.
void EXPORT(locate)(void) {
    const char *start = strstr(uncaught_stack, " ("), *end = start ? strstr(start, ")\n") : NULL;
    if (end) return host_reply(start + 2, end - start - 2);
    Place place = 0;
    for (JSStackFrame *frame = ctx->rt->current_stack_frame; frame && !place;
         frame = frame->prev_frame)
        place = place_of(frame);
    if (!place) place = place_in(culprit, NULL);
    const char *text = place ? spell(place) : "";
    host_reply(text, strlen(text));
}
