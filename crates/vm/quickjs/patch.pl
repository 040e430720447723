# What makes quickjs-ng a guest of Hopwire. `build` runs this on each file, and it stops if one no longer applies.

if ($ARGV =~ /quickjs\.c$/) {
    # These functions lose their bodies, and get others from this folder.
    my $replaced = join '|', qw(js_arena_(?:malloc|free|usable_size|realloc|calloc)
        js_check_stack_overflow JS_ThrowStackOverflow build_backtrace js_math_random);
    s/^(static [^\n;]*?\b(?:$replaced)\([^;{]*\))\s*\{.*?^\}/$1;/msg == 9 or die;

    # Fuel is the only interrupt. In place of polling, a jump notes where it went, for the line of an endless loop.
    s/if \(unlikely\(js_poll_interrupts\(ctx\)\)\)\s+goto exception;/sf->cur_pc = pc + 1;/g == 7 or die;
    s/unlikely\(--ctx->interrupt_counter <= 0\)/false/ or die;

    # The rest serves lacking.h. An `undefined` may carry a number, which must not be taken for its value.
    s/(\(uint32_t\)JS_VALUE_GET_TAG\(op1\) <= )JS_TAG_UNDEFINED/$1JS_TAG_NULL/g == 5 or die;
    s/(case JS_TAG_UNDEFINED:\n[^\n;]*)JS_VALUE_GET_INT\(val\)/$1(JS_IsUndefined(val) ? 0 : JS_VALUE_GET_INT(val))/g == 7 or die;
    s/(?=^static int JS_InitAtoms)/
        static void blame(JSValueConst), check_arguments_present(JSStackFrame *);
        static JSValue missed(JSObject *, JSAtom, bool), past_limit(JSContext *, const char *, ...);\n/m or die;

    # A read that finds nothing remembers whether it passed an object that lacks something.
    s~^static JSValue JS_GetPropertyInternal\([^;{]*\)\s*\{\K(.*?)if \(em\) (.*?)(?=if \(unlikely\(throw_ref_error\)\))~JSObject *lacking = NULL; $1 if (p->class_id == JS_CLASS_OBJECT) lacking = p; else if (em) $2 if (lacking) return missed(lacking, prop, throw_ref_error);~ms or die;

    # Each of these is about to throw a TypeError because of one operand.
    my @uses = (
        [obj => qr/return JS_ThrowTypeErrorAtom\(ctx, "cannot read property '%s' of undefined", prop\);/],
        [this_obj => qr/JS_ThrowTypeErrorAtom\(ctx, "cannot read property '%s' of undefined", atom\);/],
        [this_obj => qr/JS_ThrowTypeErrorAtom\(ctx, "cannot set property '%s' of undefined", prop\);/],
        [val => qr/return JS_ThrowTypeError\(ctx, "Cannot convert undefined or null to object"\);/],
        [obj => qr/JS_ThrowTypeError\(ctx, "invalid 'instanceof' right operand"\);/],
        [op2 => qr/\(op2\) != JS_TAG_OBJECT\) \{\s*\KJS_ThrowTypeError\(ctx, "invalid 'in' operand"\);/],
        [op1 => qr/\(op1\) != JS_TAG_OBJECT\) \{\s*\KJS_ThrowTypeError\(ctx, "invalid 'in' operand"\);/],
        ['sp[-2]' => qr/JS_ThrowTypeError\(ctx, "value has no property"\);/],
        [obj => qr/JS_IsFunction\(ctx, obj\)\)\)\s*return 0;\s*\KJS_ThrowTypeErrorNotAFunction\(ctx\);/],
        [parent_class => qr/JS_ThrowTypeError\(ctx, "parent class must be constructor"\);/],
    );
    for my $use (@uses) {
        s/$use->[1]/{ blame($use->[0]); $& }/g == 1 or die "$use->[1]";
    }
    s/not_a_function:\K/ blame(func_obj);/g == 2 or die;
    s/(?=JS_ThrowTypeErrorAtom\(ctx, "'%s' is read-only")/blame(JS_NULL);/g == 1 or die;
    s/(?=add_backtrace = !rt->in_out_of_memory &&)/if (error_num == JS_TYPE_ERROR) check_arguments_present(sf);/g == 1 or die;

    # Node.js has these limits only far higher, or not at all.
    s/JS_Throw(?:Range|Syntax)Error(?=\((?:s->)?ctx, "(?:BigInt is too large|too many ))/past_limit/g == 13 or die;
    s/js_parse_error\(s(?=, "Too many arguments)/past_limit(s->ctx/g == 1 or die;
    s/> INT32_MAX\)\s*\{?\s*(?:return )?\KJS_ThrowRangeError\(ctx, "invalid array buffer length"/past_limit(ctx, "an ArrayBuffer is too large"/g == 2 or die;
    s/(?=JS_ThrowSyntaxError\(ctx, "%s", error_msg\);)/if (!strncmp(error_msg, "too many", 8)) past_limit(ctx, "a regular expression has %s", error_msg);/g == 1 or die;
}
