package org.skyshard.ingest.reader.page;

import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.compression.libdeflate.LibdeflatePool;
import dev.hardwood.internal.compression.lz4.Lz4RawDecompressor;
import dev.hardwood.internal.encoding.ValueDecoder;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Corrects the classes of Hardwood 1.0.1 that return wrong values, hang or leak memory. The library has no hook for them, and no release has all
 * corrections (journal/bugs/wrong20-parquet-library-misreads.md). {@code HardwoodPatchesTest} shows whether another version needs them.
 */
public final class HardwoodPatches {
    /** The branch for a repeated group outside a LIST has this call of maxDefinitionLevel, counted from 1. */
    private static final int REPEATED_GROUP_CALL_NUMBER = 4;

    private HardwoodPatches() {}

    /** Call this once, before the library decodes a page; afterwards it throws a LinkageError. */
    public static void applyPatches() {
        defineClass(
                ValueDecoder.class,
                "RleBitPackingHybridDecoder",
                transformMethod("<init>", createMaskPatch()),
                createBufferPatch());
        for (String codec : List.of("Uncompressed", "Snappy", "Zstd", "Gzip")) {
            defineClass(DecompressorFactory.class, codec + "Decompressor", createBufferPatch());
        }
        defineClass(LibdeflatePool.class, "LibdeflateDecompressor", createBufferPatch());
        defineClass(
                HardwoodContextImpl.class,
                "NestedLevelComputer",
                transformMethod("walkLayersToLeaf", createThresholdPatch()));
        defineClass(Lz4RawDecompressor.class, "Lz4Decompressor", createLz4Patch());
        defineClass(HardwoodContextImpl.class, "PageDecoder", transformMethod("parseDataPage", createLevelCheck()));
        defineClass(
                HardwoodContextImpl.class,
                "SequentialFetchPlan$SequentialPageIterator",
                transformMethod("readBytes", createRangeCheck()));
    }

    /** The mask {@code (1 << bitWidth) - 1} is 0 for 32 bits. The shift becomes {@code 1 << bitWidth - 1 << 1}. */
    private static CodeTransform createMaskPatch() {
        return (code, element) -> {
            if (element instanceof Instruction instruction && instruction.opcode() == Opcode.ISHL) {
                code.iconst_1().isub().ishl().iconst_1();
            }
            code.with(element);
        };
    }

    /** The library keeps a thread-local buffer of the largest page's size for the life of each thread. */
    private static ClassTransform createBufferPatch() {
        return ClassTransform.transformingMethodBodies((code, element) -> {
            if (element instanceof InvokeInstruction call
                    && call.owner().name().equalsString("java/lang/ThreadLocal")
                    && call.name().equalsString("set")) {
                code.invokestatic(
                        ClassDesc.of(DecoderBuffers.class.getName()),
                        "retainBuffer",
                        MethodTypeDesc.ofDescriptor("(Ljava/lang/ThreadLocal;Ljava/lang/Object;)V"));
            } else {
                code.with(element);
            }
        });
    }

    /** An empty list of a repeated group has a definition level that is one below the group's. */
    private static CodeTransform createThresholdPatch() {
        AtomicInteger callCount = new AtomicInteger();
        return (code, element) -> {
            code.with(element);
            if (element instanceof InvokeInstruction call
                    && call.name().equalsString("maxDefinitionLevel")
                    && callCount.incrementAndGet() == REPEATED_GROUP_CALL_NUMBER) {
                code.iconst_1().isub();
            }
        };
    }

    /** The library takes some small frames for raw blocks, and a block for uncompressed if it has not shrunk. */
    private static ClassTransform createLz4Patch() {
        return (builder, element) -> {
            if (element instanceof MethodModel method && method.methodName().equalsString("decompress")) {
                MethodTypeDesc type = method.methodTypeSymbol();
                builder.withMethodBody(
                        "decompress",
                        type,
                        ClassFile.ACC_PUBLIC,
                        code -> code.aload(1)
                                .iload(2)
                                .invokestatic(ClassDesc.of(Lz4Pages.class.getName()), "decompressPage", type)
                                .areturn());
            } else {
                builder.with(element);
            }
        };
    }

    /** The library ignores the encoding of the levels that a page header declares. */
    private static CodeTransform createLevelCheck() {
        ClassDesc column = ClassDesc.of("dev.hardwood.schema.ColumnSchema");
        MethodTypeDesc type = MethodTypeDesc.of(
                ConstantDescs.CD_void, column, ClassDesc.of("dev.hardwood.internal.metadata.DataPageHeader"));
        return prependCode(code -> code.aload(0)
                .getfield(ClassDesc.of("dev.hardwood.internal.reader.PageDecoder"), "column", column)
                .aload(1)
                .invokestatic(ClassDesc.of(LevelEncodings.class.getName()), "checkLevels", type));
    }

    private static CodeTransform createRangeCheck() {
        ClassDesc plan = ClassDesc.of("dev.hardwood.internal.reader.SequentialFetchPlan");
        return prependCode(code -> code.iload(1)
                .iload(2)
                .aload(0)
                .getfield(plan.nested("SequentialPageIterator"), "this$0", plan)
                .getfield(plan, "columnChunkLength", ConstantDescs.CD_int)
                .invokestatic(
                        ClassDesc.of(ChunkBounds.class.getName()),
                        "checkRange",
                        MethodTypeDesc.ofDescriptor("(III)V")));
    }

    private static CodeTransform prependCode(Consumer<CodeBuilder> prefix) {
        return new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
                prefix.accept(code);
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
            }
        };
    }

    private static ClassTransform transformMethod(String name, CodeTransform transform) {
        return ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString(name), transform);
    }

    /** Loads the transformed class {@code simpleName} of the package of {@code packageMember}. */
    private static void defineClass(Class<?> packageMember, String simpleName, ClassTransform... transforms) {
        try (InputStream original = Objects.requireNonNull(packageMember.getResourceAsStream(simpleName + ".class"))) {
            ClassFile classFile = ClassFile.of();
            byte[] bytes = original.readAllBytes();
            for (ClassTransform transform : transforms) {
                bytes = classFile.transformClass(classFile.parse(bytes), transform);
            }
            MethodHandles.privateLookupIn(packageMember, MethodHandles.lookup()).defineClass(bytes);
        } catch (IOException | IllegalAccessException e) {
            throw new LinkageError("cannot patch Hardwood's class " + simpleName, e);
        }
    }
}
