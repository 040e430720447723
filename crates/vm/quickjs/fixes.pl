# Our fixes of quickjs-ng, where it gives another answer than Node.js or refuses a sound program.
# `build` runs this on each file, and it stops if one no longer applies. The new functions that these
# call are in fixes.h and sort.h, and sdk/typescript/test/engine.test.js has a test of each fix.

# Replaces the one match of `$old` in `$text`. A space in `$old` stands for any white space, and `$&`
# in `$new` for the match.
sub replaced {
    my ($text, $old, $new, $count) = @_;
    my $pattern = join '\s+', map { quotemeta } split ' ', $old;
    my $found = $text =~ s/($pattern)/my $match = $1; $new =~ s{\$&}{$match}gr/ge;
    $found == ($count // 1) or die "found $found of: $old";
    return $text;
}

sub in_file { $_ = replaced($_, @_) }

sub in_function {
    my ($name, @change) = @_;
    /^\w[^\n;(]*?\b$name\([^;{]*\)\s*\{.*?^\}/ms or die "found no $name";
    my ($start, $length, $function) = ($-[0], $+[0] - $-[0], $&);
    substr($_, $start, $length) = replaced($function, @change);
}

# A variable belongs to one visit of its scope, and a closure keeps the variable that it was made with.
sub fix_scopes {
    # A scope can be left by an error, or by a `return` that a `finally` overrides, with its variables
    # still shared. So they are let go whenever it is entered, before its functions are made.
    in_function resolve_variables => 'instantiate_hoisted_definitions(ctx, s, &bc_out); }',
        '$& else close_captured(s, scope, &bc_out);';
    in_function js_parse_statement_or_decl =>
        'push_scope(s); /* catch variable */ emit_label(s, label_catch);',
        'emit_label(s, label_catch); push_scope(s);';

    # `continue` ends the iteration's variables, as the end of the loop's body does.
    in_function js_parse_statement_or_decl =>
        'if (s->cur_func->scopes[for_scope_level].has_using) { break_entry',
        'break_entry.scope_level = block_scope_level; $&';

    # A default in a loop's pattern must not see the last iteration's values.
    in_function js_parse_for_in_of => 'if (js_parse_destructuring_element(s, tok,',
        'emit_op(s, OP_enter_scope); emit_u16(s, fd->scope_level); $&';
}

# Parameters with defaults have a scope of their own. The body uses those same variables, and has a
# copy only of one that it declares again.
sub fix_parameters {
    in_file 'uint8_t var_kind : 4; /* see JSVarKindEnum */ /* if is_captured',
        'uint8_t is_shared_with_body : 1; $&';
    in_function js_parse_function_decl2 => 'if (find_var(ctx, fd, vd->var_name) < 0) {',
        'vd->is_shared_with_body = true; if (false) {';
    in_function js_parse_function_decl2 => '&& !(func_name == JS_ATOM_arguments &&',
        '&& find_shared_parameter(fd, func_name) < 0 $&';
    in_function define_var => 'case JS_VAR_DEF_VAR:',
        '$& if ((idx = find_shared_parameter(fd, name)) >= 0) fd->vars[idx].is_shared_with_body = false;';
    in_function resolve_variables => 'case OP_leave_scope:',
        '$& if (s->has_parameter_expressions && get_u16(bc_buf + pos + 1) == ARG_SCOPE_INDEX) {
            copy_redeclared_parameters(s, &bc_out);
            break;
        }';
    in_function resolve_scope_var => 'find_var(ctx,', 'find_var_of_body(ctx,', 2;

    # `eval` takes the first variable that has a name.
    in_function add_eval_variables => '/* add unscoped variables */',
        'for (i = 0; i < fd->var_count; i++) {
            if (!(vd = &fd->vars[i])->is_shared_with_body) continue;
            capture_var(fd, vd);
            get_closure_var(ctx, s, fd, JS_CLOSURE_LOCAL, i, vd->var_name, false, false, JS_VAR_NORMAL);
        }';
    in_function add_closure_variables => '/* Add argument variables */',
        'for (i = 0; i < b->var_count; i++) {
            if (!(vd = &b->vardefs[b->arg_count + i])->is_shared_with_body) continue;
            set_closure_from_var(ctx, &s->closure_var[s->closure_var_count], vd, i);
            s->closure_var[s->closure_var_count++].is_lexical = false;
        }';
}

sub fix_parser {
    # The look ahead took a slash for a regular expression after `a.default`, `of` or a template.
    in_function js_parse_skip_parens_token =>
        'if (s->token.val == TOK_IDENT && (token_is_pseudo_keyword(s, JS_ATOM_of) ||',
        'if (last_tok == \'.\' || (last_tok == TOK_QUESTION_MARK_DOT && token_is_ident(s->token.val)) ||
             (s->token.val == TOK_TEMPLATE && s->token.u.str.sep == \'`\')) {
            last_tok = TOK_IDENT;
        } else if (s->token.val == TOK_IDENT &&
            ((token_is_pseudo_keyword(s, JS_ATOM_of) && !is_regexp_allowed(last_tok)) ||';

    # A `yield` in the head of a `for ... of` can leave the loop, so the iterator must be known of by then.
    in_file '#define SKIP_HAS_SEMI', "#define SKIP_HAS_OF (1 << 3)\n\$&";
    in_function js_parse_skip_parens_token => 'last_tok = TOK_OF;', '$& if (level == 2) bits |= SKIP_HAS_OF;';
    in_function js_parse_statement_or_decl => 'js_parse_for_in_of(s, label_name, is_async,',
        '$& is_async || (bits & SKIP_HAS_OF),';
    in_function js_parse_for_in_of => 'bool is_async,', '$& bool has_iterator,';
    in_function js_parse_for_in_of => 'emit_label(s, label_next);',
        '$& break_entry.has_iterator = has_iterator; break_entry.is_async_iterator = is_async;';
    in_function js_parse_for_in_of => 'emit_label(s, label_expr);', '$& break_entry.has_iterator = false;';

    # `continue` can name any of a loop's labels.
    in_file 'uint8_t is_regular_stmt : 1;', 'uint8_t is_before_label : 1; $&';
    in_function push_break_entry => 'be->is_regular_stmt = false;', '$& be->is_before_label = false;';
    in_function js_parse_statement_or_decl => 'fd->top_break->is_regular_stmt = 1;',
        '$& fd->top_break->is_before_label = is_label(s);';
    in_function emit_break => '|| top->label_name == name))', '|| has_label(top, name)))';

    # Jumps that go round in a circle keep their first target, since the others may have been removed.
    in_function find_jump_target => 'int i, pos, op;', '$& int first = label;';
    in_function find_jump_target => '/* cycle detected, could issue a warning */', 'label = first;';

    # Other operators can follow `#field in object`.
    in_function js_parse_expr_binary => 'JS_FreeAtom(s->ctx, atom); return 0;', 'JS_FreeAtom(s->ctx, atom);';
}

# An iterator is closed if its reader stops early, and never because it has ended or failed itself.
sub fix_iterators {
    in_function js_append_enumerate => 'JS_IteratorClose(ctx, enumobj, true);', '';
    in_function iterator_to_array => 'JS_IteratorClose(ctx, iter, true);', '';
    in_function js_typed_array_from => 'JS_IteratorClose(ctx, stack[0], true);', '{}';
    in_function js_iterator_helper_next => 'must continue. JS_IteratorClose(ctx, it->inner, false);', '';
    in_function js_array_from => 'if (JS_IsException(v)) goto exception_close; if (done)',
        'if (JS_IsException(v)) goto exception; if (done)';
    in_function js_array_from => 'if (!JS_IsUndefined(iter))', 'if (!JS_IsUndefined(iter) && !JS_IsNull(iter))';
    for my $function (qw(js_map_constructor js_object_fromEntries)) {
        for my $step (qw(next_method item)) {
            in_function $function => "if (JS_IsException($step)) goto fail;",
                "if (JS_IsException($step)) { set_value(ctx, &iter, JS_UNDEFINED); goto fail; }";
        }
    }
    for my $function (qw(js_map_groupBy js_object_groupBy)) {
        in_function $function => 'k = JS_Call(ctx, cb, ctx->global_obj, 2, args); if (JS_IsException(k))',
            'k = JS_Call(ctx, cb, JS_UNDEFINED, 2, args);
            if (JS_IsException(k)) JS_IteratorClose(ctx, iter, true);
            if (JS_IsException(k))';
    }
    in_function js_object_groupBy => 'k = JS_Call(ctx, cb, JS_UNDEFINED, 2, args);',
        '$& if (JS_IsObject(k)) k = JS_ToPrimitiveFree(ctx, k, HINT_STRING);';

    # The unwinding of an error cannot await, so `for await` has a handler of its own.
    in_function js_parse_for_in_of => 'int pos_next, pos_expr;', '$& int is_stepping = -1;';
    in_function js_parse_for_in_of => 'emit_goto(s, OP_goto, label_cont);',
        'if (!is_async) { $& } else if ((is_stepping = emit_async_loop_start(s, label_cont)) < 0) return -1;';
    in_function js_parse_for_in_of => '/* call the next method */', 'emit_flag(s, is_stepping, OP_push_true);';
    in_function js_parse_for_in_of => 'emit_op(s, OP_iterator_get_value_done);',
        '$& emit_flag(s, is_stepping, OP_push_false);';

    # `for await` closes an ordinary iterator that gives it a promise which is rejected.
    in_function js_async_from_sync_iterator_next => 'resolve_reject[1] = JS_UNDEFINED;',
        'resolve_reject[1] = done || magic == GEN_MAGIC_RETURN ? JS_UNDEFINED
            : JS_NewCFunctionData(ctx, close_and_throw, 1, 0, 1, vc(&s->sync_iter));';
    in_function js_async_from_sync_iterator_next => 'JS_FreeValue(ctx, resolve_reject[0]);',
        '$& JS_FreeValue(ctx, resolve_reject[1]);';

    # An asynchronous `yield*` does not await the value that its iterator's `return` ends with.
    in_file 'static void emit_return(JSParseState *s, bool hasval);',
        'enum { HAS_AWAITED_VALUE = 2 }; static void emit_return(JSParseState *s, int hasval);';
    in_function emit_return => 'bool hasval', 'int hasval';
    in_function emit_return => '== JS_FUNC_ASYNC_GENERATOR', '$& && hasval != HAS_AWAITED_VALUE';
    in_file 'emit_label(s, label_return1);', 'if (is_async) {
            for (int i = 0; i < 3; i++) emit_op(s, OP_nip);
            emit_return(s, HAS_AWAITED_VALUE);
        } $&';

    # If it is told to return a promise that is rejected, it passes the error to its iterator's `throw`.
    in_file '/* return handling */ if (is_async) emit_op(s, OP_await);', 'if (is_async) emit_await_or_jump(s, label_throw);';

    # An asynchronous generator that has ended answers every request that is waiting.
    in_function js_async_generator_resume_next =>
        'js_async_generator_reject(ctx, s, next->result); } goto done;',
        'js_async_generator_reject(ctx, s, next->result); } break;';
    in_function js_async_generator_resolve_function => 'js_async_generator_resolve(ctx, s, arg, true); }',
        '$& js_async_generator_resume_next(ctx, s);';
}

sub fix_operators {
    # A long string that was joined from others has a tag of its own.
    in_function js_eq_slow => '(tag1 == tag2)', '(tag1 == tag2 || (tag_is_string(tag1) && tag_is_string(tag2)))';
    in_function js_relational_slow => 'tag1 == JS_TAG_STRING)', 'tag_is_string(tag1))', 2;
    in_function js_relational_slow => 'tag2 == JS_TAG_STRING) ||', 'tag_is_string(tag2)) ||';
    in_function js_relational_slow => 'if (tag2 == JS_TAG_STRING)', 'if (tag_is_string(tag2))';

    # A negative bigint and a negative number were compared by their magnitudes, so `-1n < -5`.
    in_file 'if (f < e) return -1; else return 1;', 'return (f < e) == a_sign ? 1 : -1;';
}

sub fix_objects {
    # A computed key becomes text before its value is worked out.
    in_function js_parse_object_literal => q{if (js_parse_expect(s, ':'))},
        'if (name == JS_ATOM_NULL) emit_op(s, OP_to_propkey); $&';

    # A spread takes the characters of a string, and asks whether each member is still there when its
    # turn comes, since a getter or a setter may have changed that.
    in_function JS_CopyDataProperties => 'if (JS_VALUE_GET_TAG(source) != JS_TAG_OBJECT)',
        'if (JS_IsString(source)) {
            val = JS_ToObject(ctx, source);
            ret = JS_IsException(val) ? -1 : JS_CopyDataProperties(ctx, target, val, excluded, setprop);
            JS_FreeValue(ctx, val);
            return ret;
        } $&';
    in_function JS_CopyDataProperties => 'if (p->is_exotic) {',
        'if (setprop || has_accessor(p)) gpn_flags &= ~JS_GPN_ENUM_ONLY; $&';

    in_function js_proxy_get_own_property => 'if (res < 0) return -1; if (target_desc_ret) {',
        'if (res < 0) return -1;
        if (result_desc.flags & (JS_PROP_HAS_GET | JS_PROP_HAS_SET)) result_desc.flags |= JS_PROP_GETSET;
        if (target_desc_ret) {';

    # A proxy's target that stays writable is wrong only if the descriptor said that it is not.
    in_function js_proxy_define_own_property => 'JS_PROP_WRITABLE && !(flags & JS_PROP_WRITABLE))',
        'JS_PROP_WRITABLE && false)';
    in_function js_proxy_define_own_property => 'if (flags & JS_PROP_HAS_WRITABLE)',
        'if ((flags & (JS_PROP_HAS_WRITABLE | JS_PROP_WRITABLE)) == JS_PROP_HAS_WRITABLE)';

    # An error's `stack` takes any value, and is not among its keys.
    # `captureStackTrace` gives one to any other object.
    in_function js_error_capture_stack_trace => 'build_backtrace(', 'if (!JS_IsError(v)) return give_stack(ctx, v); $&';
    in_function js_error_set_stack => 'if (!JS_IsString(value))', 'if (false)';
    in_function js_error_set_stack => 'JS_PROP_C_W_E |',
        '(JS_IsError(this_val) ? JS_PROP_C_W_E & ~JS_PROP_ENUMERABLE : JS_PROP_C_W_E) |';
}

sub fix_arrays {
    # See sort.h. Every item is written back, so a frozen array throws even if it is in order.
    in_function js_array_sort => 'rqsort(array, pos, sizeof(*array), js_array_cmp_generic, &asc);',
        'if (write_sorted(&asc, obj, array, pos)) goto exception;';
    in_function js_array_sort => 'if (js_get_length64(ctx, &len, obj)) goto exception;', '$& if (len < 2) return obj;';
    in_function js_array_sort => 'if (array[n].pos == n)', 'if (true)';
    in_function js_typed_array_sort =>
        'rqsort(array_idx, len, sizeof(array_idx[0]), js_TA_cmp_generic, &tsc);',
        'if (sort_indices(ctx, array_idx, len, compare_typed, &tsc)) goto fail;';

    # An array that holds itself is joined as if that item were empty.
    in_function js_array_join => 'js_array_join(', 'join_items(';

    # `set` reads a copy of a typed array that it may overwrite.
    in_function js_typed_array_set_internal => 'if (dest_abuf->data == src_abuf->data) {',
        '$& set_value(ctx, &src_obj, js_typed_array_constructor_ta(ctx, JS_UNDEFINED, src_obj, src_p->class_id, src_len));
        if (JS_IsException(src_obj)) goto fail;';
}

sub fix_number_text {
    # Some powers of two were printed with a digit more than they need. Floats are further apart above
    # one than below, so digits that round up may read back when the nearest do not.
    in_function js_dtoa => '/* remove useless trailing zero digits */',
        'if (P_found && m == (uint64_t)1 << 52 && mant + 1 < mant_max1) {
            mpb_set_u64(tmp1, mant);
            mul_pow_round_to_d(&e1, tmp1, radix1, radix_shift, E - P, JS_RNDN);
            mant += e1 < e;
        }';

    # Up to 768 digits can decide which float is nearest, and beyond those only whether all are zero.
    in_function js_atod => 'sizeof(limb_t) * DBIGNUM_LEN_MAX', 'sizeof(limb_t) * 200';
    in_function js_atod => 'atod_max_digits_table[radix - 2]', 'radix == 10 ? 770 : $&';
    in_function js_atod => 'if (digit_count == 0) {',
        'if (radix == 10 && extra_digits) mpb_mul1_base(tmp0, 10, 1), digit_count++; $&';
}

if ($ARGV =~ /quickjs\.c$/) {
    fix_scopes; fix_parameters; fix_parser; fix_iterators; fix_operators; fix_objects; fix_arrays;
    in_function js_number_toString => 'flags = JS_DTOA_FORMAT_FREE;',
        'if (base != 10 && isfinite(d)) return text_in_radix(ctx, d, base); $&';
    my $declarations = 'struct JSFunctionDef; struct JSParseState; struct BlockEnv; struct ValueSlot; struct array_sort_context;
        static void close_captured(struct JSFunctionDef *, int, DynBuf *),
            copy_redeclared_parameters(struct JSFunctionDef *, DynBuf *), emit_flag(struct JSParseState *, int, int),
            emit_await_or_jump(struct JSParseState *, int);
        static int find_shared_parameter(struct JSFunctionDef *, JSAtom),
            find_var_of_body(JSContext *, struct JSFunctionDef *, JSAtom), emit_async_loop_start(struct JSParseState *, int),
            compare_typed(const void *, const void *, void *), sort_indices(JSContext *, uint32_t *, size_t, cmp_f, void *),
            write_sorted(struct array_sort_context *, JSValueConst, struct ValueSlot *, size_t);
        static bool has_label(struct BlockEnv *, JSAtom), has_accessor(JSObject *);
        static JSValue close_and_throw(JSContext *, JSValueConst, int, JSValueConst *, int, JSValueConst *),
            js_array_join(JSContext *, JSValueConst, int, JSValueConst *, int), text_in_radix(JSContext *, double, int),
            give_stack(JSContext *, JSValueConst);';
    in_file 'static int JS_InitAtoms(JSRuntime *rt);', "$declarations \$&";
}
fix_number_text if $ARGV =~ /dtoa\.c$/;
in_file 'uint64_t mem[27];', 'uint64_t mem[101];' if $ARGV =~ /dtoa\.h$/;
