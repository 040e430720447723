// The functions that fixes.pl adds to quickjs-ng, which says what each is for.

static void emit_on_local(DynBuf *code, int op, int index) {
    dbuf_putc(code, op);
    dbuf_put_u16(code, index);
}

#define EACH_IN_SCOPE(index, function, scope)                                                      \
    for (int index = (function)->scopes[scope].first;                                              \
         index >= 0 && (function)->vars[index].scope_level == (scope);                             \
         index = (function)->vars[index].scope_next)

/// Leaves the scope's variables to the closures that have them, so that the next ones get new variables.
static void close_captured(JSFunctionDef *function, int scope, DynBuf *code) {
    if (function->has_parameter_expressions && scope == ARG_SCOPE_INDEX) return;
    EACH_IN_SCOPE(index, function, scope)
    if (function->vars[index].is_captured) emit_on_local(code, OP_close_loc, index);
}

static int find_shared_parameter(JSFunctionDef *function, JSAtom name) {
    if (!function->has_parameter_expressions) return -1;
    EACH_IN_SCOPE(index, function, ARG_SCOPE_INDEX)
    if (function->vars[index].var_name == name && function->vars[index].is_shared_with_body)
        return index;
    return -1;
}

static int find_var_of_body(JSContext *ctx, JSFunctionDef *function, JSAtom name) {
    int shared = find_shared_parameter(function, name);
    return shared >= 0 ? shared : find_var(ctx, function, name);
}

static void copy_redeclared_parameters(JSFunctionDef *function, DynBuf *code) {
    EACH_IN_SCOPE(index, function, ARG_SCOPE_INDEX) {
        if (function->vars[index].is_shared_with_body || index == function->arguments_arg_idx)
            continue;
        int copy = find_var(function->ctx, function, function->vars[index].var_name);
        emit_on_local(code, OP_get_loc, index);
        emit_on_local(code, copy & ARGUMENT_VAR_OFFSET ? OP_put_arg : OP_put_loc,
                      copy & ~ARGUMENT_VAR_OFFSET);
    }
}

static bool has_label(BlockEnv *loop, JSAtom name) {
    while (loop->label_name != name && loop->prev && loop->prev->is_before_label) loop = loop->prev;
    return loop->label_name == name;
}

static void emit_flag(JSParseState *parser, int local, int push) {
    emit_op(parser, push);
    emit_op(parser, OP_put_loc);
    emit_u16(parser, local);
}

/// Gives a `for await` its handler of errors, and jumps to its first step. The handler awaits the
/// iterator's `return`, drops whatever that gives or throws, and throws the first error again.
///
/// Answers a hidden variable, which the loop must keep true while it asks for the next item: an
/// iterator that has failed is not closed. The comments show the stack.
static int emit_async_loop_start(JSParseState *parser, int label_step) {
    int is_stepping = add_var(parser->ctx, parser->cur_func, JS_ATOM__ret_);
    if (is_stepping < 0) return -1;
    emit_op(parser, OP_drop); // iterator next
    int label_error = emit_goto(parser, OP_catch, -1);
    emit_goto(parser, OP_goto, label_step);

    emit_label(parser, label_error); // iterator next error
    emit_op(parser, OP_get_loc);
    emit_u16(parser, is_stepping);
    int label_close = emit_goto(parser, OP_if_false, -1);
    emit_op(parser, OP_throw);

    emit_label(parser, label_close);
    emit_op(parser, OP_nip);
    emit_op(parser, OP_swap);
    int label_closed = emit_goto(parser, OP_catch, -1);
    emit_op(parser, OP_dup2);
    emit_op(parser, OP_drop); // error iterator handler iterator
    emit_op(parser, OP_get_field2);
    emit_atom(parser, JS_ATOM_return);
    emit_op(parser, OP_dup);
    emit_op(parser, OP_is_undefined_or_null);
    int label_no_method = emit_goto(parser, OP_if_true, -1);
    emit_op(parser, OP_call_method);
    emit_u16(parser, 0);
    emit_op(parser, OP_await);
    // Throwing is the shortest way to the same place as a `return` that fails.
    emit_op(parser, OP_throw);
    emit_label(parser, label_no_method);
    emit_op(parser, OP_throw);

    emit_label(parser, label_closed); // error iterator anything
    emit_op(parser, OP_drop);
    emit_op(parser, OP_drop);
    emit_op(parser, OP_throw);
    return is_stepping;
}

/// Awaits the top of the stack. If that is rejected, the error takes its place at `label_rejected`.
static void emit_await_or_jump(JSParseState *parser, int label_rejected) {
    int label_error = emit_goto(parser, OP_catch, -1);
    emit_op(parser, OP_dup2);
    emit_op(parser, OP_drop); // promise handler promise
    emit_op(parser, OP_await);
    emit_op(parser, OP_nip_catch);
    int label_done = emit_goto(parser, OP_goto, -1);
    emit_label(parser, label_error);
    emit_op(parser, OP_nip);
    emit_goto(parser, OP_goto, label_rejected);
    emit_label(parser, label_done);
    emit_op(parser, OP_nip);
}

static JSValue close_and_throw(JSContext *ctx, JSValueConst this, int count, JSValueConst *reason,
                               int magic, JSValueConst *iterator) {
    JS_Throw(ctx, js_dup(*reason));
    JS_IteratorClose(ctx, *iterator, true);
    return JS_EXCEPTION;
}

static bool has_accessor(JSObject *object) {
    JSShapeProperty *members = get_shape_prop(object->shape);
    for (int i = 0; i < object->shape->prop_count; i++)
        if ((members[i].flags & JS_PROP_TMASK) == JS_PROP_GETSET) return true;
    return false;
}

static JSValue give_stack(JSContext *ctx, JSValueConst object) {
    JSValue error = JS_NewError(ctx);
    if (JS_IsException(error)) return error;
    JSValue stack = js_error_get_stack(ctx, error);
    JS_FreeValue(ctx, error);
    int flags = JS_PROP_CONFIGURABLE | JS_PROP_WRITABLE | JS_PROP_THROW;
    bool failed = JS_DefinePropertyValue(ctx, object, JS_ATOM_stack, stack, flags) < 0;
    return failed ? JS_EXCEPTION : JS_UNDEFINED;
}

static JSValue js_array_join(JSContext *ctx, JSValueConst array, int count, JSValueConst *argument,
                             int is_for_locale) {
    static struct Joining {
        JSValueConst array;
        struct Joining *outer;
    } *innermost;
    for (struct Joining *each = innermost; each; each = each->outer)
        if (JS_IsObject(array) && js_same_value(ctx, each->array, array))
            return js_empty_string(ctx->rt);
    struct Joining joining = {array, innermost};
    innermost = &joining;
    JSValue text = join_items(ctx, array, count, argument, is_for_locale);
    innermost = joining.outer;
    return text;
}

/// The standard leaves these digits open. Node.js works them out in floating point: the fraction
/// goes on until it tells the number from its neighbours, and a whole part of over 53 bits ends in zeros.
static JSValue text_in_radix(JSContext *ctx, double number, int radix) {
    // In binary a float has up to 1,024 digits before the point, or 1,074 after it.
    uint8_t digits[2200], *point = digits + 1100, *start = point, *end = point;
    double size = fabs(number), whole = floor(size), rest = size - whole;
    double slack = fmax((nextafter(size, INFINITY) - size) / 2, 0x1p-1074);
    while (rest >= slack) {
        rest *= radix, slack *= radix;
        int digit = *end++ = rest;
        rest -= digit;
        if ((rest > 0.5 || (rest == 0.5 && digit % 2)) && rest + slack > 1) {
            while (end > point && ++end[-1] == radix) end--;
            whole += end == point;
            break;
        }
    }
    for (; whole / radix >= 0x1p53; whole /= radix) *--start = 0;
    do {
        double digit = fmod(whole, radix);
        *--start = digit, whole = (whole - digit) / radix;
    } while (whole > 0);

    char text[sizeof digits], *next = text;
    if (number < 0) *next++ = '-';
    for (; start < end; start++) {
        if (start == point) *next++ = '.';
        *next++ = *start + (*start < 10 ? '0' : 'a' - 10);
    }
    return js_new_string8_len(ctx, text, next - text);
}
