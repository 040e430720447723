// Ends a transaction that needs what Node.js has and this engine lacks, where no `catch` sees it.
//
// A member that is lacking reads as `undefined`, so a test for it does no harm. But that `undefined`
// carries a number, which JavaScript cannot see and which goes wherever the value is copied. An
// operation that is about to throw a TypeError looks for the number on its operands.

/// The SDK's `(object, key) => number`, which gives zero unless Node.js has that member.
static JSValue number_member = JS_UNDEFINED;
/// The SDK's `(number) => void`. It returns only while a package is loading.
static JSValue report_use = JS_UNDEFINED;

/// Neither function may hop, or call anything that a program can replace.
NATIVE(declareLackingHooks) {
    number_member = js_dup(argument[0]), report_use = js_dup(argument[1]);
    return JS_UNDEFINED;
}

/// A plain object that is marked as exotic behaves as before, but its misses take the slow path.
NATIVE(declareLacking) {
    JS_VALUE_GET_OBJ(argument[0])->is_exotic = true;
    return JS_UNDEFINED;
}

static no_inline void check_present(JSValueConst operand) {
    if (!JS_IsUndefined(operand) || !JS_VALUE_GET_INT(operand)) return;
    JSValue number = js_int32(JS_VALUE_GET_INT(operand));
    checked(JS_Call(ctx, report_use, JS_UNDEFINED, 1, &number));
}

/// Whether the TypeError that is about to be thrown is owed to something that is not missing.
static bool is_cause_present;

/// A TypeError is about to be thrown because of this operand.
static void blame(JSValueConst operand) {
    check_present(operand);
    is_cause_present = !JS_IsUndefined(operand);
}

/// What a read of `key` gives when nothing has it. `object` is the lacking one on the way.
static no_inline JSValue missed(JSObject *object, JSAtom key, bool is_bare_name) {
    JSValue given[] = {JS_MKPTR(JS_TAG_OBJECT, object), JS_AtomToValue(ctx, key)};
    JSValue number = checked(JS_Call(ctx, number_member, JS_UNDEFINED, 2, given));
    JS_FreeValue(ctx, given[1]);
    JSValue absent = JS_MKVAL(JS_TAG_UNDEFINED, JS_VALUE_GET_INT(number));
    if (!is_bare_name) return absent;
    check_present(absent);
    return JS_ThrowReferenceErrorNotDefined(ctx, key);
}

/// Built-in functions refuse their arguments in too many places to patch, so this looks at all the
/// arguments of those that are running, unless the cause is known.
static void check_arguments_present(JSStackFrame *frame) {
    if (is_cause_present) frame = NULL;
    is_cause_present = false;
    for (; frame && JS_IsObject(frame->cur_func) && !JS_GetFunctionBytecode(frame->cur_func);
         frame = frame->prev_frame) {
        if (JS_VALUE_GET_OBJ(frame->cur_func)->class_id != JS_CLASS_C_FUNCTION) continue;
        for (int i = 0; i < frame->arg_count; i++) check_present(frame->arg_buf[i]);
    }
}

/// QuickJS would throw an error, which a package could take for bad input.
static JSValue past_limit(JSContext *_, const char *format, ...) {
    char text[128];
    va_list values;
    va_start(values, format);
    vsnprintf(text, sizeof text, format, values);
    trap("the program went past a limit of the JavaScript engine: %s", text);
}
