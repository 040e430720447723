//! Rewrites one function.
//!
//! ```text
//! block $out_of_fuel
//!   take the frame from the stack; load the fuel into a local
//!   block (result)   ;; `return` becomes a branch to here, so that there is one way out
//!     the function's own code
//!   end
//!   store the fuel; give the frame back; return
//! end
//! fault
//! ```

use std::convert::Infallible;

use wasm_encoder::BlockType::{self, Empty};
use wasm_encoder::reencode::Reencode;
use wasm_encoder::{InstructionSink, MemArg, ValType};
use wasmparser::Operator;

use super::routines::Routine;
use super::{BASE_PAGES, Fault, Idioms, Prices, Rewritten, at};
use crate::function::Function;
use crate::memory::{BASE, Cell};
use crate::module::Module;

/// The locals that are added, after the function's own.
const ADDED: [(u32, ValType); 4] =
    [(3, ValType::I32), (1, ValType::I64), (1, ValType::F32), (1, ValType::F64)];

#[derive(Clone, Copy)]
enum Local {
    Fuel,
    Address,
    I32,
    I64,
    F32,
    F64,
}

struct Rewriter<'a> {
    module: &'a Module<'a>,
    output: wasm_encoder::Function,
    own_locals: u32,
    /// How many blocks are open within `$out_of_fuel`.
    depth: u32,
}

pub(super) fn rewrite(function: &Function, module: &Module) -> Rewritten<wasm_encoder::Function> {
    let mut locals = Vec::new();
    for run in function.body.get_locals_reader()? {
        let (count, r#type) = run?;
        locals.push((count, MovedUp.val_type(r#type)?));
    }
    locals.extend(ADDED);
    let output = wasm_encoder::Function::new(locals);
    let mut rewriter = Rewriter { module, output, own_locals: function.locals, depth: 0 };
    let results = match *module.types[function.type_index as usize].results() {
        [] => Empty,
        [result] => BlockType::Result(MovedUp.val_type(result)?),
        _ => BlockType::FunctionType(module.types.len() as u32 + function.type_index),
    };
    let operators = function.body.get_operators_reader()?.into_iter();
    let operators = operators.collect::<Result<Vec<_>, _>>()?;

    let prices = module.prices();
    rewriter.enter(function.frame_bytes(prices), results);
    let mut is_checked = true;
    for run in operators.split_inclusive(ends_a_run) {
        rewriter.charge(run.iter().map(|operator| price(operator, prices)).sum());
        if is_checked {
            rewriter.check_fuel();
        }
        is_checked = matches!(run.last(), Some(Operator::Loop { .. }));
        run.iter().try_for_each(|operator| rewriter.translate(operator))?;
    }
    rewriter.leave(function.frame_bytes(prices));
    Ok(rewriter.output)
}

/// No branch lands inside a run. It is paid for whole on entering it, however it is left, so what a
/// program pays after a hop depends only on where it is.
fn ends_a_run(operator: &Operator) -> bool {
    matches!(operator, Operator::Loop { .. } | Operator::If { .. } | Operator::Else | Operator::End)
}

fn price(operator: &Operator, prices: &Prices) -> i32 {
    use Operator::*;
    match operator {
        Nop | Drop | Block { .. } | Loop { .. } | Else | End | Return | Unreachable => 0,
        MemoryCopy { .. } | MemoryFill { .. } | MemoryInit { .. } => prices.fuel_per_copy,
        MemoryGrow { .. } => prices.fuel_per_grow,
        _ => 1,
    }
}

impl Rewriter<'_> {
    fn code(&mut self) -> InstructionSink<'_> {
        self.output.instructions()
    }

    fn local(&self, local: Local) -> u32 {
        self.own_locals + local as u32
    }

    fn enter(&mut self, frame_bytes: u32, result: BlockType) {
        let (fuel, room) = (self.local(Local::Fuel), self.local(Local::I32));
        let mut code = self.code();
        code.block(Empty);
        if frame_bytes > 0 {
            code.load(Cell::STACK).i32_const(frame_bytes as i32).i32_sub().local_tee(room);
            code.i32_const(0).i32_lt_s().if_(Empty).fault(Fault::StackOverflow).end();
            code.store_local(Cell::STACK, room);
        }
        code.load(Cell::FUEL).local_set(fuel).block(result);
        self.depth = 1;
    }

    fn leave(&mut self, frame_bytes: u32) {
        self.check_fuel();
        let mut code = self.code();
        if frame_bytes > 0 {
            code.i32_const(0).load(Cell::STACK).i32_const(frame_bytes as i32).i32_add();
            code.i32_store(at(Cell::STACK.0));
        }
        code.return_().end().fault(Fault::OutOfFuel).end();
    }

    fn charge(&mut self, price: i32) {
        let fuel = self.local(Local::Fuel);
        if price > 0 {
            self.code().local_get(fuel).i32_const(price).i32_sub().local_set(fuel);
        }
    }

    /// No instruction runs twice between two checks, so the count cannot wrap. Each stores it, so
    /// that a program which then traps is still known to have done the work.
    fn check_fuel(&mut self) {
        let (fuel, out_of_fuel) = (self.local(Local::Fuel), self.depth);
        let mut code = self.code();
        code.store_local(Cell::FUEL, fuel);
        code.local_get(fuel).i32_const(0).i32_lt_s().br_if(out_of_fuel);
    }

    fn translate(&mut self, operator: &Operator) -> Rewritten<()> {
        use Operator::*;
        let (fuel, depth) = (self.local(Local::Fuel), self.depth);
        match *operator {
            Block { .. } | Loop { .. } | If { .. } => self.depth += 1,
            End => self.depth -= 1,
            _ => {}
        }
        match *operator {
            Return => _ = self.code().br(depth - 1),
            Call { .. } | CallIndirect { .. } => {
                self.code().store_local(Cell::FUEL, fuel);
                self.keep(operator)?.load(Cell::FUEL).local_set(fuel);
            }
            I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => {
                self.store(operator, Local::I32, memarg.offset)?;
            }
            I64Store { memarg }
            | I64Store8 { memarg }
            | I64Store16 { memarg }
            | I64Store32 { memarg } => {
                self.store(operator, Local::I64, memarg.offset)?;
            }
            F32Store { memarg } => self.store(operator, Local::F32, memarg.offset)?,
            F64Store { memarg } => self.store(operator, Local::F64, memarg.offset)?,
            GlobalGet { global_index } => self.get_global(global_index),
            GlobalSet { global_index } => self.set_global(global_index),
            MemorySize { .. } => _ = self.keep(operator)?.i32_const(BASE_PAGES as i32).i32_sub(),
            MemoryGrow { .. } => self.call(Routine::Grow),
            MemoryCopy { .. } => self.call_for_bytes(Routine::Copy),
            MemoryFill { .. } => self.call_for_bytes(Routine::Fill),
            MemoryInit { data_index, .. } => self.init(data_index),
            _ => _ = self.keep(operator)?,
        }
        Ok(())
    }

    fn keep(&mut self, operator: &Operator) -> Rewritten<InstructionSink<'_>> {
        Ok(self.output.instruction(&MovedUp.instruction(operator.clone())?).instructions())
    }

    /// The mark comes second, when the address is known to be within the program's memory.
    fn store(&mut self, operator: &Operator, value: Local, offset: u64) -> Rewritten<()> {
        let (address, value) = (self.local(Local::Address), self.local(value));
        self.code().local_set(value).local_tee(address).local_get(value);
        self.keep(operator)?.local_get(address).i32_const(offset as i32).i32_add().card().mark();
        Ok(())
    }

    fn global(&self, index: u32) -> (Local, MemArg) {
        let local = match self.module.globals[index as usize].0.content_type {
            wasmparser::ValType::I64 => Local::I64,
            wasmparser::ValType::F32 => Local::F32,
            wasmparser::ValType::F64 => Local::F64,
            _ => Local::I32,
        };
        (local, at(Cell::global(index).0))
    }

    fn get_global(&mut self, index: u32) {
        let (r#type, cell) = self.global(index);
        let mut code = self.code();
        code.i32_const(0);
        match r#type {
            Local::I64 => code.i64_load(cell),
            Local::F32 => code.f32_load(cell),
            Local::F64 => code.f64_load(cell),
            _ => code.i32_load(cell),
        };
    }

    fn set_global(&mut self, index: u32) {
        let (r#type, cell) = self.global(index);
        let value = self.local(r#type);
        let mut code = self.code();
        code.local_set(value).i32_const(0).local_get(value);
        match r#type {
            Local::I64 => code.i64_store(cell),
            Local::F32 => code.f32_store(cell),
            Local::F64 => code.f64_store(cell),
            _ => code.i32_store(cell),
        };
    }

    /// Copying the target onto itself first charges for it, checks its bounds and marks it.
    fn init(&mut self, segment: u32) {
        let [target, source, length] =
            [Local::Address, Local::I64, Local::I32].map(|local| self.local(local));
        self.code().local_set(length).i64_extend_i32_u().local_set(source);
        self.code().local_tee(target).local_get(target).local_get(length);
        self.call_for_bytes(Routine::Copy);
        self.code().local_get(target).i32_const(BASE as i32).i32_add();
        self.code().local_get(source).i32_wrap_i64().local_get(length).memory_init(0, segment);
    }

    fn call(&mut self, routine: Routine) {
        let index = routine.index(self.module);
        self.code().call(index);
    }

    /// First charges for the length, which is on top of the stack.
    fn call_for_bytes(&mut self, routine: Routine) {
        let (fuel, length) = (self.local(Local::Fuel), self.local(Local::I32));
        let shift = self.module.prices().bytes_per_fuel.ilog2() as i32;
        let mut code = self.code();
        code.local_tee(length).local_get(fuel).local_get(length);
        code.i32_const(shift).i32_shr_u().i32_sub().local_set(fuel);
        self.check_fuel();
        self.call(routine);
    }
}

/// Copies instructions, with every address moved up by [`BASE`].
struct MovedUp;

impl Reencode for MovedUp {
    type Error = Infallible;

    /// An address and its offset are added without wrapping, so no sum is below the offset. One too
    /// large to move is out of bounds either way.
    fn mem_arg(&mut self, own: wasmparser::MemArg) -> Rewritten<MemArg> {
        let offset = (own.offset + BASE as u64).min(u32::MAX.into());
        Ok(MemArg { offset, align: own.align.into(), memory_index: 0 })
    }
}
