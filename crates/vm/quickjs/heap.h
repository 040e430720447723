// An allocator for a heap that is thrown away after every transaction. New blocks lie side by side
// above the image, so that a transaction dirties little, and a hop carries little.

/// The C stack lies first in memory, and grows down to this. What is left is for `locate`.
#define STACK_MARGIN (32 << 10)
/// Memory that is there from the start, since growing costs the host a new instance.
#define USUAL_HEAP_BYTES (2 << 20)
#define BYTES_BEFORE_COLLECTING (1 << 20)
/// Atoms and shapes that a transaction can add before a table has to be made again.
#define SPARE_ENTRIES 256

extern char __heap_base[];
static char *heap_top = __heap_base, *heap_end = __heap_base;
/// Everything below this is in the image, and is never collected or used again.
static void *mortal;
static void *free_blocks[160];

/// Sizes go up by 8 bytes as far as 512, and then by quarters.
static inline unsigned class_for(size_t bytes) {
    if (bytes <= 504) return (max_uint32(bytes, 1) + sizeof(JSMallocBlockHeader) + 7) / 8;
    bytes = min_uint32(bytes, 1 << 30) + sizeof(JSMallocBlockHeader);
    unsigned bit = 31 - __builtin_clz(bytes - 1);
    return 65 + (bit - 9) * 4 + ((bytes - 1) >> (bit - 2) & 3);
}

static inline size_t size_of(unsigned class) {
    return class <= 64 ? class * 8 : (5 + (class - 65) % 4) << (7 + (class - 65) / 4);
}

/// It never fails: the host ends a transaction that goes past its limit.
static no_inline void grow_heap(void) {
    heap_end = (char *)(__builtin_wasm_memory_size(0) << 16);
    if (heap_top > heap_end) __builtin_wasm_memory_grow(0, (heap_top - heap_end + 0xffff) >> 16);
    heap_end = (char *)(__builtin_wasm_memory_size(0) << 16);
}

static void *js_arena_malloc(JSRuntime *rt, size_t bytes) {
    unsigned class = class_for(bytes);
    void **block = free_blocks[class];
    if (block) {
        free_blocks[class] = *block;
        return block;
    }
    JSMallocBlockHeader *header = (void *)heap_top;
    if ((heap_top += size_of(class)) > heap_end) grow_heap();
    header->block_size_idx = class;
    return header->user_data;
}

static size_t js_arena_usable_size(JSRuntime *rt, const void *block) {
    return block ? size_of(js_rc(block)->block_size_idx) - sizeof(JSMallocBlockHeader) : 0;
}

static void js_arena_free(JSRuntime *rt, void *block) {
    if (!block || block < mortal) return;
    void **list = &free_blocks[js_rc(block)->block_size_idx];
    *(void **)block = *list;
    *list = block;
}

static void *js_arena_realloc(JSRuntime *rt, void *old, size_t bytes) {
    if (!old) return js_arena_malloc(rt, bytes);
    size_t had = js_arena_usable_size(rt, old);
    if (bytes <= had) return old;
    unsigned class = class_for(bytes);
    void *new = old;
    if ((char *)old + had == heap_top) {
        if ((heap_top = (char *)js_rc(old) + size_of(class)) > heap_end) grow_heap();
    } else {
        new = memcpy(js_arena_malloc(rt, bytes), old, had);
        *js_rc(new) = *js_rc(old);
        js_arena_free(rt, old);
    }
    js_rc(new)->block_size_idx = class;
    return new;
}

static void *js_arena_calloc(JSRuntime *rt, size_t count, size_t each) {
    size_t bytes;
    if (__builtin_mul_overflow(count, each, &bytes)) bytes = SIZE_MAX;
    return memset(js_arena_malloc(rt, bytes), 0, bytes);
}

void *malloc(size_t bytes) { return js_arena_malloc(NULL, bytes); }
void *calloc(size_t count, size_t each) { return js_arena_calloc(NULL, count, each); }
void *realloc(void *old, size_t bytes) { return js_arena_realloc(NULL, old, bytes); }
void free(void *block) { js_arena_free(NULL, block); }
size_t malloc_usable_size(void *block) { return js_arena_usable_size(NULL, block); }

/// QuickJS would throw an error, which a program could catch.
static JSValue JS_ThrowStackOverflow(JSContext *ctx) {
    refuse("stack_overflow", "the program's calls nest too deeply");
}

static inline bool js_check_stack_overflow(JSRuntime *rt, size_t bytes) {
    if (unlikely(js_get_stack_pointer() < STACK_MARGIN + bytes)) JS_ThrowStackOverflow(ctx);
    return false;
}

/// QuickJS makes each built-in function on first use, which every transaction would do again.
static void make_built_ins(JSRuntime *rt) {
    struct list_head *link;
    list_for_each(link, &rt->gc_obj_list) {
        JSObject *object = (JSObject *)link;
        if (JS_GC_TYPE(object) != JS_GC_OBJ_TYPE_JS_OBJECT) continue;
        for (int i = 0; i < object->shape->prop_count; i++) {
            JSShapeProperty *slot = get_shape_prop(object->shape) + i;
            if ((slot->flags & JS_PROP_TMASK) == JS_PROP_AUTOINIT &&
                js_autoinit_get_id(object->prop + i) == JS_AUTOINIT_ID_PROP)
                JS_AutoInitProperty(ctx, object, slot->atom, object->prop + i, slot);
        }
    }
}

static void leave_room_in_tables(JSRuntime *rt) {
    JSAtom atoms[SPARE_ENTRIES];
    for (int i = 0; i < SPARE_ENTRIES; i++) {
        char name[16];
        snprintf(name, sizeof name, "spare %d", i);
        atoms[i] = JS_NewAtom(ctx, name);
    }
    for (int i = SPARE_ENTRIES; i--;) JS_FreeAtom(ctx, atoms[i]);
    while (2 * (rt->shape_hash_count + SPARE_ENTRIES) > rt->shape_hash_size)
        resize_shape_hash(rt, rt->shape_hash_bits + 1);
}

/// Makes all that exists so far immortal, so that the collector never walks or dirties the image.
static void seal_heap(void) {
    JSRuntime *rt = ctx->rt;
    JS_SetGCThreshold(rt, SIZE_MAX);
    make_built_ins(rt);
    leave_room_in_tables(rt);
    JS_RunGC(rt);
    struct list_head *link, *next;
    list_for_each_safe(link, next, &rt->gc_obj_list) init_list_head(link);
    init_list_head(&rt->gc_obj_list);
    for (char *at = __heap_base; at < heap_top;) {
        JSMallocBlockHeader *header = (void *)at;
        header->ref_count = 1 << 30;
        at += size_of(header->block_size_idx);
    }
    memset(free_blocks, 0, sizeof free_blocks);
    mortal = heap_top;
    heap_top += USUAL_HEAP_BYTES;
    grow_heap();
    heap_top = mortal;
    JS_SetGCThreshold(rt, rt->malloc_state.malloc_size + BYTES_BEFORE_COLLECTING);
}
